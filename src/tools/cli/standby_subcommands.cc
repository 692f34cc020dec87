#include "cluster/metadata/json.h"
#include "node/standby/promotion.h"
#include "streaming/archive/time_text.h"
#include "tools/cli/output.h"
#include "tools/cli/peer_options.h"
#include "tools/cli/subcommands.h"

namespace pinkv {
namespace {

using archive::Archive;
using standby::StandbyStatus;
using State = StandbyStatus::State;

constexpr Duration kPollInterval = 500ms;
constexpr Duration kReportInterval = 10s;

struct StandbyArguments {
  PeerOptions peer;
  ObjectLocation location;
  bool replaces_keys = false;
  bool is_forced = false;
  bool accepts_data_loss = false;
  bool detaches = false;
  bool waits = false;
  bool prints_json = false;
};

std::string_view GetStateName(State state) {
  constexpr std::array kNames = {"none", "loading", "following", "promoted", "retired"};
  return kNames.at(std::to_underlying(state));
}

std::optional<double> FindLagSeconds(const StandbyStatus& status, UnixMillis now) {
  if (!status.source_time || status.state != State::kFollowing ||
      !status.unreported_slots.empty()) {
    return std::nullopt;
  }
  return static_cast<double>(std::max<UnixMillis>(now - *status.source_time, 0)) / 1000;
}

Json DescribeStatus(const StandbyStatus& status, UnixMillis now) {
  const std::optional<double> lag = FindLagSeconds(status, now);
  return {{"state", GetStateName(status.state)},
          {"url", status.state == State::kNone ? Json() : Json(status.source.location.url)},
          {"source_time", lag ? Json(archive::FormatTime(*status.source_time)) : Json()},
          {"lag_seconds", lag ? Json(*lag) : Json()},
          {"unloaded_slots", status.unloaded_slots},
          {"outdated_slots", status.outdated_slots},
          {"delays", status.delays}};
}

std::string FormatStatus(const StandbyStatus& status, UnixMillis now) {
  const std::string& url = status.source.location.url;
  if (status.state == State::kNone) return "The cluster is not a standby.\n";
  if (status.state == State::kPromoted) return fmt::format("The standby of {} is promoted.\n", url);
  if (status.state == State::kRetired) {
    return fmt::format("The cluster takes no writes, because a standby of {} was promoted.\n", url);
  }
  std::string text = fmt::format("Standby of {}: {}\n", url, GetStateName(status.state));
  if (status.state == State::kLoading) {
    text += fmt::format("{} of {} slots are loaded\n", kSlotCount - status.unloaded_slots.size(),
                        kSlotCount);
  }
  if (const std::optional<double> lag = FindLagSeconds(status, now)) {
    text += fmt::format("It has the writes until {}, {:.1f} s ago\n",
                        archive::FormatTime(*status.source_time), *lag);
  }
  if (!status.outdated_slots.empty()) {
    text += fmt::format("Slots {} are outdated\n", status.outdated_slots.ToString());
  }
  for (const std::string& delay : status.delays) text += fmt::format("Delayed: {}\n", delay);
  return text;
}

Task<Status> RunStart(ClusterClient& client, const ClusterAccess& cluster,
                      const StandbyArguments& arguments) {
  Runtime& runtime = cluster.runtime;
  CO_ASSIGN_OR_RETURN(const auto source,
                      co_await Archive::Open(runtime, OpenObjectStore, arguments.location));
  CO_RETURN_IF_ERROR(co_await standby::CheckStandbySource(cluster, *source));
  CO_RETURN_IF_ERROR(co_await standby::StartStandby(cluster, *source, arguments.replaces_keys));
  PrintText(stdout, "The cluster is a standby of {}.\n", source->location().url);
  if (arguments.replaces_keys) {
    // Its own archive may have the mark of a promotion.
    CO_RETURN_IF_ERROR(co_await client.Call({"stop-archive"}, kCommandTimeout));
    PrintText(stdout, "It writes no archive of its own.\n");
  }
  for (MonotonicTime report_time = runtime.Now(); arguments.waits;) {
    co_await runtime.Sleep(kPollInterval);
    CO_ASSIGN_OR_RETURN(const StandbyStatus status, co_await standby::FetchStandbyStatus(cluster));
    if (status.state != State::kLoading && status.unreported_slots.empty()) {
      PrintText(stdout, "{}", FormatStatus(status, runtime.GetUnixTime()));
      break;
    }
    if (runtime.Now() < report_time + kReportInterval) continue;
    report_time = runtime.Now();
    PrintText(stderr, "{}", FormatStatus(status, runtime.GetUnixTime()));
  }
  co_return {};
}

Task<Status> PrintStatus(ClusterClient& /*client*/, const ClusterAccess& cluster,
                         const StandbyArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const StandbyStatus status, co_await standby::FetchStandbyStatus(cluster));
  const UnixMillis now = cluster.runtime.GetUnixTime();
  PrintText(stdout, "{}",
            arguments.prints_json ? FormatJson(DescribeStatus(status, now), 2) + "\n"
                                  : FormatStatus(status, now));
  co_return {};
}

Task<Result<StandbyStatus>> MarkAndPromote(const ClusterAccess& cluster,
                                           const standby::StandbySource& source,
                                           const StandbyArguments& arguments) {
  Runtime& runtime = cluster.runtime;
  const auto opened =
      co_await Archive::Open(runtime, OpenObjectStore, source.location, source.archive_id);
  if (!opened) {
    co_return MakeError(opened.error().code,
                        "{}\n--detach promotes the standby without the archive.", opened.error());
  }
  const auto report_wait = [&](const StandbyStatus& status) {
    PrintText(stderr, "{}", FormatStatus(status, runtime.GetUnixTime()));
  };
  co_return co_await standby::PromoteStandby(
      cluster, **opened,
      {.is_forced = arguments.is_forced && !arguments.accepts_data_loss,
       .waits = arguments.waits,
       .report_wait = report_wait,
       .accepts_data_loss = arguments.accepts_data_loss});
}

Task<Status> RunPromote(ClusterClient& client, const ClusterAccess& cluster,
                        const StandbyArguments& arguments) {
  CO_ASSIGN_OR_RETURN(StandbyStatus status, co_await standby::FetchStandbyStatus(cluster));
  if (status.state == State::kNone) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the cluster is not a standby");
  }
  if (status.state == State::kRetired) {
    if (!arguments.detaches) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "a standby has replaced this cluster; --detach makes both writable");
    }
    CO_RETURN_IF_ERROR(co_await client.Call({"stop-archive"}, kCommandTimeout));
  }
  if (arguments.detaches) {
    CO_ASSIGN_OR_RETURN(status, co_await standby::DetachStandby(cluster));
  } else if (status.state != State::kPromoted) {
    CO_ASSIGN_OR_RETURN(status, co_await MarkAndPromote(cluster, status.source, arguments));
  }
  PrintText(stdout, "The cluster takes writes. Give it an archive with a new URL.\n");
  if (status.retired_slots == SlotSet::All()) {
    PrintText(stdout, "The old cluster has stopped its writes, and this one has all of them.\n");
  } else if (status.source_time && status.unreported_slots.empty()) {
    PrintText(stdout, "It has the old cluster's writes until {}.\n",
              archive::FormatTime(*status.source_time));
  }
  if (!status.outdated_slots.empty()) {
    PrintText(stderr, "pinkv: warning: slots {} lack the writes after a gap in the archive\n",
              status.outdated_slots.ToString());
  }
  co_return {};
}

Task<Status> RunAbort(ClusterClient& /*client*/, const ClusterAccess& cluster,
                      const StandbyArguments& /*arguments*/) {
  CO_RETURN_IF_ERROR(co_await AbortFollowing(cluster, SourceKind::kStandby));
  PrintText(stdout, "The cluster is empty, and takes writes.\n");
  co_return {};
}

}  // namespace

void DefineStandbySubcommands(CommandRegistry& registry) {
  auto& arguments = registry.CreateArguments<StandbyArguments>();
  CLI::App& parent = *registry.application()
                          .add_subcommand("standby", "Follow another cluster's archive")
                          ->require_subcommand(1);
  using Action = Task<Status> (*)(ClusterClient&, const ClusterAccess&, const StandbyArguments&);
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Action action) -> CLI::App& {
    const auto run_action = [&arguments, &registry, action](ClusterClient& client) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await CheckNodeVersions(client, "a standby"));
      CO_ASSIGN_OR_RETURN(
          const ClusterAccess cluster,
          MakeClusterAccess(client,
                            AddAdminCredentials(arguments.peer, registry.credential_flags())));
      co_return co_await action(client, cluster, arguments);
    };
    CLI::App& command = registry.AddAdminCommand(name, description, run_action, &parent);
    AddPeerOptions(command, arguments.peer);
    return command;
  };

  CLI::App& start =
      add_command("start", "Make an empty cluster a read-only copy of an archive", RunStart);
  AddLocationOptions(start, arguments.location)->required();
  start.add_flag("--replace", arguments.replaces_keys,
                 "Replace the cluster's keys, and stop its own archive");
  start.add_flag("--wait", arguments.waits, "Wait until every slot is loaded");
  add_command("status", "Show the state and the lag", PrintStatus)
      .add_flag("--json", arguments.prints_json, "Print JSON");
  CLI::App& promote = add_command(
      "promote", "Take writes, and tell the archive's cluster to stop its own", RunPromote);
  CLI::Option* force =
      promote.add_flag("--force", arguments.is_forced,
                       "A planned switch: stop that cluster's writes, and wait for its last one");
  promote
      .add_flag("--accept-data-loss", arguments.accepts_data_loss,
                "Give up the unarchived writes of that cluster's shards that archive nothing")
      ->needs(force);
  promote
      .add_flag("--detach", arguments.detaches,
                "Take writes at once, and neither read the archive nor stop that cluster")
      ->excludes(force);
  promote.add_flag("--wait", arguments.waits, "Wait for a standby that lags by more than 10 s");
  add_command("abort", "Delete the standby's keys, and take writes", RunAbort);
}

}  // namespace pinkv
