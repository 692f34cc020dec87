#include "cluster/sync/log_admission.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/membership/messages.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

constexpr int kMinCommittingVoterCount = 2;
// A silent voter delays the append by kPeerTimeout.
constexpr Duration kFailedPollInterval = 5 * kPeerTimeout;
constexpr int kMaxLostPausedLogCount = 3;

}  // namespace

bool IsSeedingLogLarge(Store& store) {
  const DiskSpace space = store.context().disk_space->GetSpace();
  const uint64_t reserved_bytes = kReservedSegmentCount * space.segment_size_bytes;
  const RecordLog& log = store.log();
  // The segments lack the batches that are not written yet, such as a burst after a pause.
  const LogAddress cursor = store.applied().address;
  const uint64_t log_bytes =
      std::max(log.CountBytesBefore(log.end().address) - log.CountBytesBefore(cursor),
               log.end().address - cursor);
  return log_bytes + space.demand.backlog_bytes >= reserved_bytes &&
         log_bytes * space.copy_count >= reserved_bytes;
}

bool IsSeedingLogShortOfSpace(Store& store) {
  return store.state() == StoreState::kSeeding &&
         store.context().disk_pressure == DiskPressure::kHigh && IsSeedingLogLarge(store);
}

LogAdmission::LogAdmission(CopyContext& context, const ShardMetadata& metadata,
                           PausedLogHistory& history)
    : context_(context),
      store_(context.store),
      disk_space_(*store_.context().disk_space),
      metadata_(metadata),
      history_(history) {}

bool LogAdmission::IsLearner() const {
  const Member* self = metadata_.record().FindMember(context_.self.copy);
  return self != nullptr && !self->is_voter;
}

bool LogAdmission::BeginMessage() {
  ReleaseWrittenBytes();
  return IsLearner();
}

// The log that is not written yet takes its size again in its checkpoint.
uint64_t LogAdmission::ComputeReservedBytes(uint64_t byte_count) const {
  return 2 * (store_.log().end().address - store_.log().durable_address() + byte_count);
}

// No measurement of the free space includes the rest, which may be several messages.
void LogAdmission::ReleaseWrittenBytes() {
  if (reservation_.byte_count() > 0) reservation_.Shrink(ComputeReservedBytes(0));
}

Task<> LogAdmission::WaitForSpaceChange() {
  co_await disk_space_.WaitForChange(context_.runtime, kLogSpacePollInterval);
  ReleaseWrittenBytes();
}

Task<Status> LogAdmission::WaitForSpace(uint64_t byte_count) {
  Runtime& runtime = context_.runtime;
  while (ShouldPauseSeeding()) {
    if (!std::exchange(history_.was_paused, true)) runtime.ReachProbe("sync.log_paused");
    co_await WaitForSpaceChange();
  }
  while (byte_count > 0 && co_await ShouldPauseCatchUp(byte_count)) {
    const bool was_marked = IsMarkedFull();
    co_await WaitForSpaceChange();
    // This discards the batches in flight, and the reservation.
    if (was_marked && reservation_.byte_count() == 0) {
      co_return MakeError(ErrorCode::kNoSpace, "the disk is too full to catch up");
    }
  }
  CO_RETURN_IF_ERROR(CheckLogRestart());
  if (store_.context().disk_pressure != DiskPressure::kLow) {
    reservation_ = disk_space_.ReserveUnconditionally(ComputeReservedBytes(byte_count));
  }
  co_return {};
}

bool LogAdmission::ShouldRestartLog() const {
  return store_.state() == StoreState::kSeeding && store_.IsSeedingLogTooLarge() && IsLearner();
}

Status LogAdmission::CheckLogRestart() const {
  if (!ShouldRestartLog()) return {};
  context_.runtime.ReachProbe("sync.log_too_large");
  return MakeError(ErrorCode::kNoSpace, "the disk has no room for the log of the full sync");
}

void LogAdmission::RecordNewLog(bool is_requested) {
  if (std::exchange(history_.was_paused, false) && !is_requested) ++history_.lost_log_count;
  if (store_.state() != StoreState::kSeeding) history_.lost_log_count = 0;
}

bool LogAdmission::IsMarkedFull() const {
  return context_.cluster.view()->HasNodeFlag(context_.self.node, &NodeRecord::is_disk_full);
}

// The primary's log lease keeps the rest of a log that is not restarted. If that lease is revoked
// repeatedly, the sync can finish only with the space of this node's reserve.
bool LogAdmission::ShouldPauseSeeding() const {
  return IsSeedingLogShortOfSpace(store_) && !store_.IsSeedingLogTooLarge() &&
         history_.lost_log_count < kMaxLostPausedLogCount && IsLearner();
}

// A complete learner leaves the node's reserve and the space of running downloads. The download of
// a seeding one may have taken the reserve, so it leaves only room to checkpoint its log.
uint64_t LogAdmission::ComputeRequiredBytes(const DiskSpace& space, uint64_t byte_count) const {
  if (store_.state() == StoreState::kComplete)
    return space.demand.reserve_bytes + space.reserved_bytes;
  const RecordLog& log = store_.log();
  const LogAddress end = log.end().address;
  const LogAddress cut =
      std::max(log.first_address(), store_.leases().current_checkpoint().cut_address);
  const uint64_t unflushed_bytes = end - std::min(cut, end);
  const uint64_t unwritten_bytes = end - log.durable_address();
  return space.ComputeSpareBytes(SpacePriority::kSync, 0) + unflushed_bytes + unwritten_bytes +
         2 * byte_count;
}

// A node's own view of its `disk-full` mark proves nothing: the primary may have seen it clear.
Task<bool> LogAdmission::ShouldPauseCatchUp(uint64_t byte_count) {
  if (context_.runtime.Now() < next_poll_time_ || !IsLearner() ||
      store_.context().disk_pressure == DiskPressure::kLow) {
    co_return false;
  }
  const Result<DiskSpace> space = co_await disk_space_.Measure(context_.runtime);
  if (!space || space->GetAvailableBytes() >= ComputeRequiredBytes(*space, byte_count))
    co_return false;
  co_return IsLearner() && co_await CanShardCommitWithoutCopy();
}

Task<bool> LogAdmission::CanShardCommitWithoutCopy() {
  const ShardRecord& record = metadata_.record();
  const ClusterView& view = *context_.cluster.view();
  std::vector<PeerAddress> voters;
  for (const Member& member : record.members) {
    if (member.is_voter && !IsSuperseded(record, member) &&
        !view.HasNodeFlag(member.node, &NodeRecord::is_down) &&
        !view.HasNodeFlag(member.node, &NodeRecord::is_disk_full)) {
      voters.push_back(member.GetPeerAddress());
    }
  }
  // A failed voter stays in the record until this copy has replaced it.
  int working_count = 0;
  for (const PeerAddress& voter : voters) {
    const auto reply = co_await context_.peers.Call<PollReply>(
        voter, PeerService::kMembership, MembershipRequest(PollRequest{}), kPeerTimeout);
    working_count +=
        int{reply && reply->has_caught_up_since_restart && reply->vote != Vote::kGrant};
    if (working_count == kMinCommittingVoterCount) co_return true;
  }
  if (std::ssize(voters) >= kMinCommittingVoterCount) {
    next_poll_time_ = context_.runtime.Now() + kFailedPollInterval;
  }
  co_return false;
}

}  // namespace pinkv
