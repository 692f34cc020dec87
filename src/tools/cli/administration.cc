#include "tools/cli/administration.h"

#include <unistd.h>

#include <cstdio>
#include <utility>

#include "cluster/metadata/record_codec.h"
#include "node/admin/node_report.h"
#include "tools/cli/output.h"
#include "tools/cli/progress_meter.h"
#include "tools/cli/quantities.h"
#include "tools/cli/status_text.h"

namespace pinkv {
namespace {

constexpr Duration kPollTimeout = 3s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kStatusPollInterval = 1s;
// Waiting ends when no node has answered for this long.
constexpr Duration kUnreachableTimeout = 60s;

struct OperationProgress {
  std::string id;
  std::string title;
  std::string state;
  std::string detail;
  uint64_t bytes_done = 0;
  uint64_t bytes_total = 0;
};

struct DiskLossReply {
  size_t copy_count = 0;
  std::string drain_error;  // Empty if a drain can start.
  bool is_node_running = false;
};

void from_json(const Json& input, DiskLossReply& reply) {
  reply = {input.at("copy_count"), input.at("drain_error"), input.value("is_node_running", false)};
}

// Rewrites one line on a terminal. Otherwise prints a line every two seconds.
class ProgressLine {
 public:
  explicit ProgressLine(Executor& executor)
      : executor_(executor), last_print_time_(executor.Now()) {}
  ~ProgressLine() {
    if (is_terminal_) std::fputs("\r\033[K", stderr);
  }

  void Show(std::string_view text) {
    if (is_terminal_) {
      // Line wrapping is off while the text is written.
      PrintText(stderr, "\r\033[K\033[?7l  {}\033[?7h", text);
    } else if (executor_.Now() - last_print_time_ >= 2s) {
      PrintText(stderr, "  {}\n", text);
      last_print_time_ = executor_.Now();
    }
  }

 private:
  Executor& executor_;
  MonotonicTime last_print_time_;
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
};

// The node may have executed a command that it did not answer, and may still do so.
template <typename T>
Result<T> MarkUnknownOutcome(Result<T> result) {
  if (!result && (result.error().code == ErrorCode::kTimeout ||
                  result.error().code == ErrorCode::kUnavailable)) {
    result.error().message +=
        "; the outcome is unknown: the command may have taken effect, or still may. Check `pinkv "
        "status` before you repeat it";
  }
  return result;
}

Task<Result<OperationProgress>> CallOperationCommand(ClusterClient& client,
                                                     std::vector<std::string> command,
                                                     Duration timeout) {
  CO_ASSIGN_OR_RETURN(const std::string reply, co_await client.Call(std::move(command), timeout));
  co_return ParseJson<OperationProgress>(reply, [](const Json& json) -> Result<OperationProgress> {
    if (json.is_null())
      return MakeError(ErrorCode::kNotFound, "the operation's record was deleted");
    const std::string id = json.at("id");
    return OperationProgress{
        .id = id,
        .title = fmt::format("operation {} ({}: {})", id, json.at("type").get<std::string>(),
                             DescribeOperation(json)),
        .state = json.at("state"),
        .detail = json.at("detail"),
        .bytes_done = json.at("bytes_done"),
        .bytes_total = json.at("bytes_total")};
  });
}

// Repeats `call` on whichever node answers, until it succeeds or fails with kNotFound.
template <typename T>
Task<Result<T>> PollAnyNode(ClusterClient& client, std::string subject, ProgressLine& line,
                            std::function<Task<Result<T>>()> call) {
  Runtime& runtime = client.runtime();
  MonotonicTime last_answer_time = runtime.Now();
  while (true) {
    co_await runtime.Sleep(kPollInterval);
    Result<T> result = co_await call();
    if (result || result.error().code == ErrorCode::kNotFound) co_return result;
    line.Show(result.error().message);
    const Status status = co_await client.SelectOtherNode();
    if (status) last_answer_time = runtime.Now();
    if (runtime.Now() - last_answer_time > kUnreachableTimeout) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "stopped waiting for {}, which is not cancelled: {}", subject,
                          status.error());
    }
  }
}

Task<Result<OperationProgress>> PollOperation(ClusterClient& client, const std::string& id,
                                              ProgressLine& line) {
  return PollAnyNode<OperationProgress>(client, "operation " + id, line, [&client, id] {
    return CallOperationCommand(client, {"operation", id}, kPollTimeout);
  });
}

// The seed runs the recovery. Version 0.5 only waits for the lease of silent voters, and version
// 0.4 also serves lost slots as empty.
Task<Status> CheckNodeRecoversSafely(ClusterClient& client) {
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await client.Call({"node-status"}, kCommandTimeout));
  CO_ASSIGN_OR_RETURN(const NodeReport node, ParseJson<NodeReport>(reply));
  if (node.format_level >= kVersion06FormatLevel) co_return {};
  co_return MakeError(ErrorCode::kConflict,
                      "nothing was changed: {} runs version {}, whose recovery can leave two "
                      "primaries. Upgrade it, or pass an upgraded node as --seed",
                      node.name, node.version);
}

Task<Result<std::string>> RequestShardRecovery(ClusterClient& client,
                                               std::vector<std::string> command) {
  ProgressLine line(client.runtime());
  while (true) {
    Result<std::string> reply = co_await client.Call(command, kCommandTimeout);
    if (reply || reply.error().code != ErrorCode::kInProgress) co_return reply;
    line.Show(reply.error().message);
    co_await client.runtime().Sleep(kPollInterval);
  }
}

Task<Result<OperationProgress>> WaitForOperation(ClusterClient& client,
                                                 OperationProgress progress) {
  ProgressMeter meter;
  ProgressLine line(client.runtime());
  while (progress.state == "queued" || progress.state == "running") {
    std::string text = progress.state;
    if (progress.bytes_total > 0) {
      text +=
          ": " + meter.AddSample(client.runtime().Now(), progress.bytes_done, progress.bytes_total);
    }
    line.Show(progress.detail.empty() ? text : fmt::format("{}; {}", text, progress.detail));
    CO_ASSIGN_OR_RETURN(progress, co_await PollOperation(client, progress.id, line));
  }
  co_return progress;
}

}  // namespace

Task<Status> PrintStatus(ClusterClient& client, StatusFormat format) {
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await client.QueryAnyNode({"status"}, kCommandTimeout));
  const auto format_status = [&](const Json& status) -> Result<std::string> {
    return format == StatusFormat::kJson
               ? FormatJson(status, 2) + "\n"
               : FormatClusterStatus(status, format == StatusFormat::kFullText);
  };
  CO_ASSIGN_OR_RETURN(const std::string text, ParseJson<std::string>(reply, format_status));
  PrintText(stdout, "{}", text);
  co_return {};
}

Task<Status> RunOperation(ClusterClient& client, std::vector<std::string> command, bool waits) {
  const MonotonicTime start_time = client.runtime().Now();
  CO_ASSIGN_OR_RETURN(OperationProgress progress,
                      MarkUnknownOutcome(co_await CallOperationCommand(client, std::move(command),
                                                                       kCommandTimeout)));
  PrintText(stdout, "Started {}.\n", progress.title);
  if (!waits) co_return {};
  CO_ASSIGN_OR_RETURN(progress, co_await WaitForOperation(client, progress));
  if (progress.state != "succeeded") {
    co_return MakeError(ErrorCode::kAborted, "{} {}: {}", progress.title, progress.state,
                        progress.detail);
  }
  PrintText(stdout, "Operation {} succeeded in {}{}.\n", progress.id,
            FormatDuration(client.runtime().Now() - start_time),
            progress.bytes_total > 0 ? " and moved " + FormatSize(progress.bytes_total) : "");
  co_return {};
}

Task<Status> RunDrain(ClusterClient& client, std::string node, bool is_disk_lost, bool waits) {
  if (is_disk_lost) {
    CO_ASSIGN_OR_RETURN(const std::string reply, MarkUnknownOutcome(co_await client.Call(
                                                     {"disk-lost", node}, kCommandTimeout)));
    CO_ASSIGN_OR_RETURN(const auto declaration, ParseJson<DiskLossReply>(reply));
    PrintText(stdout, "Declared the disk of {} lost, with {} copies.\n", node,
              declaration.copy_count);
    if (!declaration.drain_error.empty()) {
      PrintText(stdout, "No drain was started: {}.", declaration.drain_error);
      if (!declaration.is_node_running) {
        PrintText(stdout, " Or start a node named {} with an empty directory.", node);
      }
      PrintText(stdout, "\n");
      co_return {};
    }
  }
  co_return co_await RunOperation(client, {"drain-node", node}, waits);
}

Task<Status> PrintMovePlan(ClusterClient& client, std::vector<std::string> command) {
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await client.Call(std::move(command), kCommandTimeout));
  CO_ASSIGN_OR_RETURN(const auto plan,
                      DecodeRecord<OperationRecord>(GetRecordKey(OperationRecord{}), reply));
  if (!plan.added_shards.empty())
    PrintText(stdout, "add shards {}\n", fmt::join(plan.added_shards, ", "));
  for (const SlotMove& move : plan.slot_moves) {
    PrintText(stdout, "slots {} from shard {} to shard {}: {}\n", move.slots.ToString(),
              move.source, move.target, FormatSize(move.bytes));
  }
  for (const CopyMove& move : plan.copy_moves) {
    PrintText(stdout, "copy of shard {} from {} to {}: {}\n", move.shard, move.source_node,
              move.target_node, FormatSize(move.bytes));
  }
  if (!plan.removed_shards.empty())
    PrintText(stdout, "remove shards {}\n", fmt::join(plan.removed_shards, ", "));
  if (!plan.drained_nodes.empty())
    PrintText(stdout, "drain nodes {}\n", fmt::join(plan.drained_nodes, ", "));
  PrintText(stdout, "A {} would make {} moves of {} in total.\n", GetName(plan.type),
            plan.slot_moves.size() + plan.copy_moves.size(), FormatSize(plan.bytes_total));
  co_return {};
}

Task<Status> RunBalancerCommand(ClusterClient& client, bool pauses) {
  CO_RETURN_IF_ERROR(MarkUnknownOutcome(
      co_await client.Call({"balancer", pauses ? "pause" : "resume"}, kCommandTimeout)));
  PrintText(stdout, "The balancer is {}.\n", pauses ? "paused" : "running");
  co_return {};
}

Task<Status> RunCancellation(ClusterClient& client, std::string operation_id) {
  CO_ASSIGN_OR_RETURN(const auto progress, MarkUnknownOutcome(co_await CallOperationCommand(
                                               client, {"cancel", operation_id}, kCommandTimeout)));
  PrintText(stdout, "Cancelled {}.\n", progress.title);
  co_return {};
}

Task<Status> RunShardRecovery(ClusterClient& client, ShardId shard, bool accepts_data_loss,
                              std::string source_node, bool waits) {
  CO_RETURN_IF_ERROR(co_await CheckNodeRecoversSafely(client));
  std::vector<std::string> command = {"recover-shard", std::to_string(shard.value)};
  if (!source_node.empty()) command.insert(command.end(), {"from-node", std::move(source_node)});
  if (accepts_data_loss) command.emplace_back("accept-data-loss");
  Result<std::string> outcome = co_await RequestShardRecovery(client, std::move(command));
  CO_ASSIGN_OR_RETURN(std::string reply, accepts_data_loss ? MarkUnknownOutcome(outcome) : outcome);
  CO_ASSIGN_OR_RETURN(const std::string description, ParseJson<std::string>(reply));
  PrintText(stdout, "Recovery started: {}.\n", description);
  ProgressLine line(client.runtime());
  const auto is_recovering = [&](const Json& status) -> Result<bool> {
    for (const Json& entry : status.at("shards")) {
      if (entry.at("id") != shard.value) continue;
      line.Show(entry.at("detail").get<std::string>());
      return !entry.at("serving").get<bool>();
    }
    return MakeError(ErrorCode::kNotFound, "shard {} was removed", shard);
  };
  const auto fetch_status = [&] { return client.Call({"status"}, kCommandTimeout); };
  while (waits) {
    co_await client.runtime().Sleep(kStatusPollInterval);
    CO_ASSIGN_OR_RETURN(
        reply, co_await PollAnyNode<std::string>(client, "the recovery", line, fetch_status));
    CO_ASSIGN_OR_RETURN(waits, ParseJson<bool>(reply, is_recovering));
  }
  co_return {};
}

}  // namespace pinkv
