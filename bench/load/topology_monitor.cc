#include "load/topology_monitor.h"

#include "runtime/async/combinators.h"

namespace pinkv::bench {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kQueryTimeout = 2s;

}  // namespace

TopologyMonitor::TopologyMonitor(Runtime& runtime, std::vector<Endpoint> seeds,
                                 ClientCredentials credentials, std::function<void()> on_refresh)
    : runtime_(runtime),
      seeds_(std::move(seeds)),
      credentials_(std::move(credentials)),
      on_refresh_(std::move(on_refresh)),
      tasks_(runtime) {
  tasks_.Spawn(PollServers());
}

Status TopologyMonitor::CheckSlotsAreAssigned(const SlotSet& slots) const {
  const SlotSet missing_slots = slots - topology_.GetAssignedSlots();
  if (missing_slots.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "no --seed names an owner of slots {}; last error: {}",
                   missing_slots.ToString(), last_error_);
}

Task<> TopologyMonitor::PollServers() {
  for (size_t query_count = 0;; co_await runtime_.Sleep(kPollInterval)) {
    if (!is_refresh_requested_) continue;
    std::vector<Endpoint> candidates = seeds_;
    for (const ShardTopology& shard : topology_.shards()) {
      if (shard.slots.empty()) continue;
      candidates.push_back(shard.primary);
      candidates.insert(candidates.end(), shard.replicas.begin(), shard.replicas.end());
    }
    std::erase_if(candidates,
                  [&](const Endpoint& endpoint) { return pending_queries_.contains(endpoint); });
    if (candidates.empty()) continue;
    is_refresh_requested_ = false;
    tasks_.Spawn(RefreshFrom(candidates[query_count++ % candidates.size()]));
  }
}

Task<> TopologyMonitor::RefreshFrom(Endpoint endpoint) {
  pending_queries_.insert(endpoint);
  const Status status = co_await WithTimeout(runtime_, kQueryTimeout, QueryServer(endpoint));
  pending_queries_.erase(endpoint);
  if (status) {
    on_refresh_();
  } else {
    last_error_ = fmt::format("{}: {}", endpoint.ToString(), status.error());
    RequestRefresh();
  }
}

Task<Status> TopologyMonitor::QueryServer(Endpoint endpoint) {
  CO_ASSIGN_OR_RETURN(const auto socket,
                      co_await ConnectAndLogIn(runtime_, endpoint, credentials_));
  std::string request;
  AppendRequest(request, {"CLUSTER", "SLOTS"});
  socket->Send(request);
  ReplyParser parser;
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
  co_return topology_.Update(reply, endpoint);
}

}  // namespace pinkv::bench
