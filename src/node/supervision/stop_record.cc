#include "node/supervision/stop_record.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/logging.h"
#include "base/serialization.h"
#include "cluster/membership/logged_membership.h"
#include "cluster/metadata/failure_domains.h"
#include "node/admin/node_report.h"
#include "node/admin/stop_claims.h"
#include "runtime/async/state_file.h"

namespace pinkv {
namespace {

constexpr uint32_t kStopRecordFormatVersion = 2;
constexpr const char* kStopRecordFileName = "stop-record";
// A node that stops without etcd is delayed by the first, and by the second at most.
constexpr Duration kEtcdReadTimeout = 1s;
constexpr Duration kRecordingTimeout = 5s;
constexpr Duration kPollInterval = 100ms;
// Most copies catch up sooner, and then ask no peer.
constexpr Duration kProofInterval = 300ms;

StateFile OpenStopRecord(NodeLoop& loop) {
  return {loop.runtime, loop.node.options.data_directory, kStopRecordFileName,
          kStopRecordFormatVersion};
}

Task<std::vector<StoppedCopy>> CloseCopies(NodeLoop& loop) {
  loop.is_closing_copies = true;
  loop.shutdown_changed.NotifyAll();
  while (!loop.open_copies.empty()) co_await loop.shutdown_changed.Wait();
  co_return std::move(loop.stopped_copies);
}

Task<Status> RecordStop(NodeLoop& loop) {
  const NodeInfo& info = loop.node.info;
  const auto fetch_own_record = [&] {
    return WithTimeout(
        loop.runtime, kEtcdReadTimeout,
        FetchRecordByKey<NodeRecord>(*loop.metadata, MakeRecordKey<NodeRecord>(info.name)));
  };
  StopRecord record{.id = loop.runtime.GetRandom() | 1};
  for (auto& copies : co_await loop.CallOnAllLoops<std::vector<StoppedCopy>>(CloseCopies)) {
    std::ranges::move(copies, std::back_inserter(record.copies));
  }
  if (record.copies.empty()) co_return {};
  loop.runtime.ReachProbe("node.recording_stop");
  // A record on the disk makes a start without etcd wait for more nodes, so none is left in vain.
  CO_ASSIGN_OR_RETURN(auto node, co_await fetch_own_record());
  record.replaced_revision = node.revision;
  StateFile file = OpenStopRecord(loop);
  CO_RETURN_IF_ERROR(co_await file.Write(Encode(record)));
  while (node.record.seed_endpoint == info.seed_endpoint) {
    node.record.stop_id = record.id;
    const auto revision = co_await SwapRecord(*loop.metadata, node.record, node.revision);
    if (revision) co_return {};
    if (revision.error().code != ErrorCode::kConflict) co_return std::unexpected(revision.error());
    CO_ASSIGN_OR_RETURN(node, co_await fetch_own_record());
  }
  co_return MakeError(ErrorCode::kAlreadyExists, "another node has taken over the name");
}

// The claims of a node that has lost the peer's disk prove nothing.
Task<Result<bool>> IsStopUnclaimed(NodeLoop& loop, const Member& peer, Revision replaced_revision) {
  const ClusterView& view = *loop.cluster.view();
  if (!view.nodes.contains(peer.node)) co_return false;
  const NodeReports reports = co_await FetchNodeReports(
      loop.runtime, {view.nodes.at(peer.node).record}, loop.GetNodeCredentials());
  if (FindMemberReport(reports, peer) == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable, "the copy on {} is not open", peer.node);
  }
  co_return co_await CheckStopClaims(loop, peer.node, replaced_revision);
}

Task<> SetClosedCopyDetail(NodeLoop& loop, ShardId shard, std::string detail) {
  co_await loop.CallOnLoop<Status>(kControlLoopIndex,
                                   [shard, detail](NodeLoop& control_loop) -> Task<Status> {
                                     control_loop.closed_copy_details[shard] = detail;
                                     co_return {};
                                   });
}

}  // namespace

Task<Result<StopRecord>> ReadStopRecord(NodeLoop& loop) {
  StateFile file = OpenStopRecord(loop);
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> bytes, co_await file.Read());
  co_return bytes ? Decode<StopRecord>(*bytes) : StopRecord{};
}

Task<> DeleteStopRecordOnceRegistered(NodeLoop& loop) {
  while (!loop.node.is_registered) co_await loop.cluster.changed().Wait();
  const Status status = co_await loop.runtime.file_system().Remove(
      fmt::format("{}/{}", loop.node.options.data_directory, kStopRecordFileName));
  if (!status) LogWarning("cannot delete the record of the last stop: {}", status.error());
}

Task<> CloseCopiesAndRecordStop(NodeLoop& control_loop) {
  if (!control_loop.node.is_registered || !control_loop.cluster.view()->IsFormatLevel5Enabled()) {
    co_return;
  }
  const Status status =
      co_await WithTimeout(control_loop.runtime, kRecordingTimeout, RecordStop(control_loop));
  if (!status) LogWarning("the copies will start as after a crash: {}", status.error());
}

std::optional<StoppedCopy> DescribeStoppedCopy(const CopyContext& context,
                                               const Replicator& replicator) {
  const ClusterView& view = *context.cluster.view();
  const bool is_trusted =
      replicator.GetStatus().has_caught_up_since_restart || context.promise_at_stop;
  if (!is_trusted || context.store.failure() || context.store.state() != StoreState::kComplete ||
      !view.shards.contains(context.shard)) {
    return std::nullopt;
  }
  const ShardRecord& shard = view.shards.at(context.shard).record;
  StoppedCopy copy{context.self.copy,
                   context.store.log().durable_address(),
                   std::max(replicator.epoch(), context.promise_at_stop.value_or(Epoch{})),
                   {}};
  std::ranges::copy_if(shard.members, std::back_inserter(copy.peers), [&](const Member& member) {
    return member.node != context.self.node && HasRole(GetConfiguration(shard), member.copy) &&
           !IsSuperseded(shard, member);
  });
  // The nodes of one host may be rolled back together.
  const auto shares_host = [&](const Member& peer) { return ShareHost(view, peer, context.self); };
  if (!std::ranges::all_of(copy.peers, shares_host)) std::erase_if(copy.peers, shares_host);
  return copy.peers.empty() ? std::nullopt : std::optional(std::move(copy));
}

Task<> WaitUntilStartIsRecorded(NodeLoop& loop, ShardId shard, ResumedCopy copy) {
  std::vector<Member>& peers = copy.state.peers;
  bool has_waited = false;
  while (!loop.node.is_registered && !peers.empty()) {
    const Status reply = co_await ClaimLastStop(loop, peers.back().node);
    if (reply) {
      peers.pop_back();
      continue;
    }
    has_waited = true;
    co_await SetClosedCopyDetail(loop, shard,
                                 fmt::format("after an orderly stop it needs etcd or node {}: {}",
                                             peers.back().node, reply.error()));
    co_await loop.runtime.Sleep(kPollInterval);
  }
  if (has_waited) co_await SetClosedCopyDetail(loop, shard, "recovering its data from disk");
}

Task<> ProveOrderlyStop(NodeLoop& loop, CopyContext& context, const Replicator& replicator,
                        ResumedCopy copy) {
  std::optional<bool> is_unclaimed;
  const auto ask_peer = [&](size_t index) -> Task<Status> {
    const Result<bool> reply =
        co_await IsStopUnclaimed(loop, copy.state.peers[index], copy.replaced_revision);
    if (reply) is_unclaimed = is_unclaimed.value_or(true) && *reply;
    co_return {};
  };
  while (!is_unclaimed) {
    co_await loop.runtime.Sleep(kProofInterval);
    if (replicator.GetStatus().has_caught_up_since_restart) co_return;
    if (!loop.node.is_registered) continue;
    if (loop.node.removed_stop_id != copy.stop_id) co_return;
    const size_t peer_count = copy.state.peers.size();
    (void)co_await RunConcurrently(loop.runtime, peer_count, peer_count, ask_peer);
  }
  if (!*is_unclaimed) co_return;
  LogInfo("{}: its disk has not been used since an orderly stop", context.GetName());
  loop.runtime.ReachProbe("node.orderly_stop_proven");
  context.promise_at_stop = copy.state.promised_epoch;
}

}  // namespace pinkv
