#include "tools/cli/cluster_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/metadata/json.h"
#include "node/admin/admin_client.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace pinkv {
namespace {

constexpr Duration kTopologyTimeout = 3s;
// A seed that is silent for this long, as a paused one is, is raced against the next.
constexpr Duration kNextSeedDelay = 100ms;

struct Topology {
  std::vector<Endpoint> seeds;
  std::vector<ShardId> shards;
};

Task<Result<Topology>> FetchTopology(Runtime& runtime, Endpoint seed,
                                     const AdminCredentials& credentials) {
  CO_ASSIGN_OR_RETURN(
      const std::string reply,
      co_await CallAdminCommand(runtime, seed, {"topology"}, kTopologyTimeout, credentials));
  co_return ParseJson<Topology>(reply, [&](const Json& json) -> Result<Topology> {
    if (json.at("revision") != 0) return Topology{json.at("seeds"), json.at("shards")};
    return MakeError(ErrorCode::kUnavailable, "{} has not reached etcd since it started",
                     seed.ToString());
  });
}

}  // namespace

Task<Result<ClusterClient>> ClusterClient::Connect(Runtime& runtime, std::string seeds,
                                                   ClientCredentials credentials) {
  ClusterClient client(runtime);
  client.credentials_.client = std::move(credentials);
  for (const auto seed : absl::StrSplit(seeds, ',')) {
    auto endpoint = ParseEndpoint(std::string(absl::StripAsciiWhitespace(seed)));
    if (!endpoint) co_return MakeError(ErrorCode::kInvalidArgument, "--seed: {}", endpoint.error());
    client.seeds_.push_back(std::move(*endpoint));
  }
  CO_RETURN_IF_ERROR(co_await client.SelectNode());
  co_return client;
}

Task<Result<std::string>> ClusterClient::Call(std::vector<std::string> arguments,
                                              Duration timeout) {
  return CallAdminCommand(*runtime_, seeds_.front(), std::move(arguments), timeout, credentials_);
}

Task<Result<std::string>> ClusterClient::QueryAnyNode(std::vector<std::string> arguments,
                                                      Duration timeout) {
  if (auto reply = co_await Call(arguments, timeout)) co_return reply;
  CO_RETURN_IF_ERROR(co_await SelectOtherNode());
  co_return co_await Call(std::move(arguments), timeout);
}

Task<Status> ClusterClient::SelectOtherNode() {
  std::ranges::rotate(seeds_, seeds_.begin() + 1);
  return SelectNode();
}

Task<Status> ClusterClient::SelectNode() {
  std::optional<std::pair<Endpoint, Topology>> answer;
  std::vector<std::string> errors;
  Notifier finished(*runtime_);
  const auto probe_seed = [&](Endpoint seed) -> Task<> {
    Result<Topology> topology = co_await FetchTopology(*runtime_, seed, credentials_);
    if (!topology) errors.push_back(topology.error().message);
    if (topology && !answer) answer.emplace(std::move(seed), std::move(*topology));
    finished.NotifyAll();
  };
  TaskScope scope(*runtime_);
  for (size_t next_index = 0; !answer && errors.size() < seeds_.size();) {
    if (next_index < seeds_.size()) scope.Spawn(probe_seed(seeds_[next_index++]));
    co_await finished.WaitFor(kNextSeedDelay);
  }
  if (!answer)
    co_return MakeError(ErrorCode::kUnavailable, "no seed is available: {}",
                        fmt::join(errors, "; "));
  std::ranges::rotate(seeds_, std::ranges::find(seeds_, answer->first));
  for (const Endpoint& seed : answer->second.seeds) {
    if (std::ranges::count(seeds_, seed) == 0) seeds_.push_back(seed);
  }
  shards_ = std::move(answer->second.shards);
  co_return {};
}

}  // namespace pinkv
