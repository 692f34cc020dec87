#include "tools/cli/top_command.h"

#include <absl/strings/str_replace.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "node/admin/admin_client.h"
#include "runtime/async/combinators.h"
#include "tools/cli/activity_summary.h"
#include "tools/cli/output.h"

namespace pinkv {
namespace {

// A silent node delays each frame by this much at most.
constexpr Duration kNodeTimeout = 2s;
constexpr Duration kOverviewTimeout = 5s;
constexpr size_t kMaxConcurrentCalls = 512;

Task<Result<std::string>> FetchOverview(ClusterClient& client) {
  Result<std::string> reply = co_await client.Call({"overview"}, kOverviewTimeout);
  if (reply) co_return reply;
  (void)co_await client.SelectOtherNode();
  co_return reply;
}

using NodeList = std::vector<std::pair<std::string, Endpoint>>;

Result<NodeList> ListNodes(const Json& overview) {
  NodeList nodes;
  for (const Json& node : overview.at("nodes")) {
    if (node.value("retired", false) && !node.value("up", true)) continue;
    ASSIGN_OR_RETURN(Endpoint endpoint, ParseEndpoint(node.at("address").get<std::string>()));
    nodes.emplace_back(node.at("name").get<std::string>(), std::move(endpoint));
  }
  return nodes;
}

Task<Result<NodeActivity>> FetchActivity(ClusterClient& client, std::string name,
                                         Endpoint endpoint) {
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await CallAdminCommand(client.runtime(), endpoint, {"activity"},
                                                kNodeTimeout, client.credentials()));
  CO_ASSIGN_OR_RETURN(NodeActivity activity, ParseJson<NodeActivity>(reply));
  if (activity.name != name) {
    co_return MakeError(ErrorCode::kNotFound, "{} now belongs to node {:?}", endpoint.ToString(),
                        activity.name);
  }
  co_return activity;
}

Task<ActivityRound> FetchRound(ClusterClient& client, NodeList nodes) {
  ActivityRound round;
  const auto fetch_activity = [&](size_t index) -> Task<Status> {
    const auto& [name, endpoint] = nodes[index];
    round.emplace(name, co_await FetchActivity(client, name, endpoint));
    co_return {};
  };
  (void)co_await RunConcurrently(client.runtime(), nodes.size(), kMaxConcurrentCalls,
                                 fetch_activity);
  co_return round;
}

TopLayout ChooseLayout(const TopOptions& options, bool redraws) {
  TopLayout layout{.sort_field = options.sort_field};
  winsize size{};
  if (options.lists_all) {
    layout.max_row_count = UINT32_MAX;
  } else if (redraws && ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > 1) {
    layout.max_row_count = layout.max_line_count = size.ws_row - 1;
  }
  return layout;
}

// Overwrites the screen with line wrapping off. No mode outlasts the write, so that a signal can
// end the process at any other time.
std::string AddTerminalControls(const std::string& text) {
  return "\033[H\033[?7l" + absl::StrReplaceAll(text, {{"\n", "\033[K\n"}}) + "\033[J\033[?7h";
}

}  // namespace

Task<Status> RunTop(ClusterClient& client, TopOptions options) {
  Runtime& runtime = client.runtime();
  const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  const uint64_t frame_count =
      options.frame_count ? *options.frame_count : (is_terminal ? UINT64_MAX : 1);
  const bool redraws = is_terminal && frame_count > 1 && !options.prints_json && !options.lists_all;
  CO_ASSIGN_OR_RETURN(std::string overview, co_await FetchOverview(client));
  TopFormatter formatter;
  ActivityRound previous;
  // Round 0 only takes the initial values of the counters.
  for (uint64_t round_number = 0;; ++round_number) {
    const MonotonicTime start_time = runtime.Now();
    CO_ASSIGN_OR_RETURN(NodeList nodes, ParseJson<NodeList>(overview, ListNodes));
    ActivityRound current = co_await FetchRound(client, std::move(nodes));
    const auto format_frame = [&](const Json& json) -> Result<std::string> {
      const Json summary = SummarizeActivity(json, previous, current);
      if (options.prints_json) return FormatJson(summary) + "\n";
      const std::string text =
          formatter.FormatFrame(summary, ChooseLayout(options, redraws), runtime.Now());
      return redraws ? AddTerminalControls(text) : (round_number > 1 ? "\n" : "") + text;
    };
    // In round 0, formatting gives the progress of each move its first sample.
    CO_ASSIGN_OR_RETURN(const std::string frame, ParseJson<std::string>(overview, format_frame));
    if (round_number > 0) PrintText(stdout, "{}", frame);
    // RunCommandLine reports a failed write.
    if (std::fflush(stdout) != 0 || round_number == frame_count) co_return {};
    previous = std::move(current);
    co_await runtime.SleepUntil(start_time + options.interval);
    if (auto reply = co_await FetchOverview(client)) overview = std::move(*reply);
  }
}

}  // namespace pinkv
