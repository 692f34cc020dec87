#include "tools/ingest/ingest_writer.h"

#include <algorithm>
#include <deque>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "base/check.h"
#include "server/following/source_transactions.h"
#include "tools/ingest/following.h"
#include "tools/ingest/session_requests.h"

namespace pinkv {
namespace {

using following::ApplyReply;
using following::ApplyRequest;
using following::SessionAction;

constexpr uint64_t kMaxBufferedBytes = 32 * kMiB;
// A batch exceeds it by at most one transaction, and a request only with a single batch.
constexpr size_t kMaxBatchBytes = 512 * kKiB;
constexpr size_t kMaxRequestBytes = 512 * kKiB;
// One request executes while the others travel or commit.
constexpr size_t kConnectionsPerShard = 4;
constexpr Duration kRequestTimeout = 30s;
constexpr Duration kRetryDelay = 50ms;
// After a request has waited this long, the layout shows whether its primary has been replaced.
constexpr Duration kSlowRequestTime = 500ms;
constexpr Duration kUnreachableTimeout = 10min;
constexpr Duration kRefusalTimeout = 30s;

Duration GetRetryTimeout(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kConflict:
    case ErrorCode::kAborted:
    case ErrorCode::kDataLoss:
      return 0s;
    case ErrorCode::kUnavailable:
      return kUnreachableTimeout;
    default:
      return kRefusalTimeout;
  }
}

// Consecutive transactions of one slot.
struct Batch {
  std::string bytes;
  uint64_t transaction_count = 0;
  uint64_t first_number = 0;  // Among the transactions of all slots.
};

struct SlotQueue {
  bool HasEndedTransaction() const { return !sealed.empty() || open.transaction_count > 0; }
  void SealOpenBatch() {
    Batch next{open.bytes.substr(ended_bytes)};
    open.bytes.resize(std::exchange(ended_bytes, 0));
    sealed.push_back(std::exchange(open, std::move(next)));
  }

  Batch open;
  size_t ended_bytes = 0;   // Of `open`. The rest is a transaction that has not ended.
  std::list<Batch> sealed;  // Only the first is ever in a request.
  uint64_t committed_sequence = 0;
  bool is_own = false;
  bool is_scheduled = false;  // It is in a request, or in one queue of slots.
  MonotonicTime first_failure_time = kNoDeadline;
};

struct ShardQueue {
  explicit ShardQueue(Runtime& runtime) : slot_added(runtime), primary_changed(runtime) {}

  PeerAddress primary;
  std::deque<SlotId> slots;
  std::multiset<MonotonicTime> request_times;
  Notifier slot_added;
  Notifier primary_changed;
};

class PeerIngestWriter final : public IngestWriter {
 public:
  PeerIngestWriter(const ClusterAccess& cluster, const ClusterLayout& layout, SourceSession session,
                   const SlotSet& slots, FollowingStatus status)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        session_(std::move(session)),
        attached_positions_(std::move(status.positions)),
        peers_(runtime_, /*listener=*/nullptr, layout.cluster_id, CopyId{}, cluster.security) {
    for (const SlotId slot : slots.ToVector()) queues_[slot.value].is_own = true;
    for (const auto& [slot, sequence] : status.sequences) {
      queues_.at(slot.value).committed_sequence = sequence;
    }
    UpdateRoutes(layout);
    scope_.Spawn(RouteSlots());
  }

  const std::string& GetAttachedPosition(SlotId slot) const override {
    static const std::string kNoPosition;
    const auto entry = attached_positions_.find(slot);
    return entry != attached_positions_.end() ? entry->second : kNoPosition;
  }

  void AddCommand(SlotId slot, std::span<const std::string_view> arguments) override {
    following::AppendCommand(GetQueue(slot).open.bytes, arguments);
  }

  uint64_t EndTransaction(SlotId slot, std::string_view position) override {
    SlotQueue& queue = GetQueue(slot);
    Batch& batch = queue.open;
    following::AppendTransactionEnd(batch.bytes, position);
    buffered_bytes_ += batch.bytes.size() - std::exchange(queue.ended_bytes, batch.bytes.size());
    ++ended_count_;
    if (batch.transaction_count++ == 0) {
      batch.first_number = ended_count_;
      first_numbers_.insert(first_numbers_.end(), ended_count_);
    }
    if (batch.bytes.size() >= kMaxBatchBytes) queue.SealOpenBatch();
    if (!std::exchange(queue.is_scheduled, true)) ScheduleSlot(slot);
    return ended_count_;
  }

  uint64_t committed_count() const override {
    return first_numbers_.empty() ? ended_count_ : *first_numbers_.begin() - 1;
  }

  bool HasCapacity() const override { return status_ && buffered_bytes_ < kMaxBufferedBytes; }

  Task<Status> WaitForCapacity() override {
    co_await runtime_.Yield();
    while (status_ && !HasCapacity()) co_await progress_.Wait();
    co_return status_;
  }

  Task<Status> Flush() override {
    const uint64_t count = ended_count_;
    while (status_ && committed_count() < count) co_await progress_.Wait();
    co_return status_;
  }

  Task<Status> ClearSlots(SlotSet slots, std::string position) override {
    CO_RETURN_IF_ERROR(co_await Flush());
    uint64_t sequence = 1;
    for (const SlotId slot : slots.ToVector()) {
      sequence = std::max(sequence, GetQueue(slot).committed_sequence + 1);
    }
    const Status status = co_await ChangeSessionsByOwner(
        cluster_, {SessionAction::kClear, {slots, session_, sequence, std::move(position)}});
    if (!status) {
      Fail(status.error());
      co_return status_;
    }
    for (const SlotId slot : slots.ToVector()) {
      PINKV_CHECK(!GetQueue(slot).is_scheduled, "slot {} was written while it was cleared", slot);
      GetQueue(slot).committed_sequence = sequence;
    }
    co_return {};
  }

  const Status& status() const override { return status_; }

 private:
  SlotQueue& GetQueue(SlotId slot) {
    PINKV_CHECK(slot.value < kSlotCount && queues_[slot.value].is_own,
                "the writer is not attached to slot {}", slot);
    return queues_[slot.value];
  }

  void Fail(const Error& error) {
    if (status_) status_ = std::unexpected(error);
    progress_.NotifyAll();
  }

  void ScheduleSlot(SlotId slot) {
    if (ShardQueue* shard = routes_[slot.value]) {
      shard->slots.push_back(slot);
      shard->slot_added.NotifyAll();
    } else {
      RetrySlot(slot, {ErrorCode::kUnavailable, "no shard has a primary for it"});
    }
  }

  void RetrySlot(SlotId slot, const Error& error) {
    MonotonicTime& first_time = queues_[slot.value].first_failure_time;
    first_time = std::min(first_time, runtime_.Now());
    if (runtime_.Now() - first_time >= GetRetryTimeout(error.code)) {
      Fail({error.code, fmt::format("slot {}: {}", slot, error)});
    }
    unrouted_slots_.push_back(slot);
  }

  void UpdateRoutes(const ClusterLayout& layout) {
    std::ranges::fill(routes_, nullptr);
    for (const ClusterLayout::Shard& shard : layout.shards) {
      const auto [entry, is_new] = shards_.try_emplace(shard.id, runtime_);
      ShardQueue& queue = entry->second;
      if (std::exchange(queue.primary, shard.voters.front()) != shard.voters.front()) {
        queue.primary_changed.NotifyAll();
      }
      for (size_t index = 0; is_new && index < kConnectionsPerShard; ++index) {
        scope_.Spawn(SendRequests(queue));
      }
      for (const SlotId slot : shard.slots.ToVector()) routes_[slot.value] = &queue;
    }
  }

  bool HasSlowRequest() const {
    return std::ranges::any_of(shards_, [&](const auto& entry) {
      const std::multiset<MonotonicTime>& times = entry.second.request_times;
      return !times.empty() && runtime_.Now() - *times.begin() >= kSlowRequestTime;
    });
  }

  Task<> RouteSlots() {
    MonotonicTime fetch_time = runtime_.Now();
    while (status_) {
      co_await runtime_.Sleep(kRetryDelay);
      if (unrouted_slots_.empty() &&
          (runtime_.Now() - fetch_time < kSlowRequestTime || !HasSlowRequest())) {
        continue;
      }
      if (const Result<ClusterLayout> layout = co_await cluster_.fetch_layout()) {
        UpdateRoutes(*layout);
      }
      fetch_time = runtime_.Now();
      for (const SlotId slot : std::exchange(unrouted_slots_, {})) ScheduleSlot(slot);
    }
  }

  Task<> SendRequests(ShardQueue& shard) {
    std::unique_ptr<PeerConnection> connection;
    while (true) {
      while (shard.slots.empty()) co_await shard.slot_added.Wait();
      if (!status_) co_return;
      const ApplyRequest request = TakeBatches(shard);
      const auto time_entry = shard.request_times.insert(runtime_.Now());
      const PeerAddress primary = shard.primary;
      const auto wait_for_timeout = [&]() -> Task<Result<ApplyReply>> {
        if (shard.primary == primary) co_await shard.primary_changed.WaitFor(kRequestTimeout);
        co_return MakeError(ErrorCode::kTimeout, "the primary did not answer");
      };
      const Result<ApplyReply> reply =
          co_await Race(runtime_, CallPrimary(primary, connection, request), wait_for_timeout());
      shard.request_times.erase(time_entry);
      if (!reply) connection.reset();
      HandleReply(request, reply);
    }
  }

  Task<Result<ApplyReply>> CallPrimary(PeerAddress primary,
                                       std::unique_ptr<PeerConnection>& connection,
                                       const ApplyRequest& request) {
    if (connection == nullptr) {
      CO_ASSIGN_OR_RETURN(connection, co_await peers_.Connect(primary, PeerService::kFollowing));
    }
    connection->Send(following::FollowingRequest(request));
    co_return co_await connection->Receive<ApplyReply>();
  }

  ApplyRequest TakeBatches(ShardQueue& shard) {
    ApplyRequest request{.follower_id = session_.follower_id};
    for (size_t size_bytes = 0; !shard.slots.empty(); shard.slots.pop_front()) {
      const SlotId slot = shard.slots.front();
      SlotQueue& queue = queues_[slot.value];
      if (queue.sealed.empty()) queue.SealOpenBatch();
      // The full batch of a huge collection thus neither waits for other slots nor delays them.
      size_bytes += queue.sealed.front().bytes.size();
      if (size_bytes > kMaxRequestBytes && !request.batches.empty()) break;
      request.batches.push_back({slot, queue.committed_sequence + 1, queue.sealed.front().bytes});
    }
    return request;
  }

  void HandleReply(const ApplyRequest& request, const Result<ApplyReply>& reply) {
    std::map<SlotId, const Error*> errors;
    if (reply) {
      for (const auto& [slot, error] : reply->failures) errors[slot] = &error;
    }
    for (const following::SlotBatch& batch : request.batches) {
      if (!reply) {
        RetrySlot(batch.slot, {ErrorCode::kUnavailable, reply.error().message});
      } else if (const auto error = errors.find(batch.slot); error != errors.end()) {
        RetrySlot(batch.slot, *error->second);
      } else {
        RemoveCommittedBatch(batch.slot);
      }
    }
    progress_.NotifyAll();
  }

  void RemoveCommittedBatch(SlotId slot) {
    SlotQueue& queue = queues_[slot.value];
    const Batch& batch = queue.sealed.front();
    queue.committed_sequence += batch.transaction_count;
    queue.first_failure_time = kNoDeadline;
    buffered_bytes_ -= batch.bytes.size();
    first_numbers_.erase(batch.first_number);
    queue.sealed.pop_front();
    queue.is_scheduled = queue.HasEndedTransaction();
    if (queue.is_scheduled) ScheduleSlot(slot);
  }

  const ClusterAccess& cluster_;
  Runtime& runtime_;
  const SourceSession session_;
  const std::map<SlotId, std::string> attached_positions_;
  PeerNetwork peers_;
  std::vector<SlotQueue> queues_{kSlotCount};
  std::map<ShardId, ShardQueue> shards_;
  std::vector<ShardQueue*> routes_{kSlotCount, nullptr};  // Null for a slot without a primary.
  std::vector<SlotId> unrouted_slots_;                    // They wait for a newer layout.
  std::set<uint64_t> first_numbers_;                      // Of the uncommitted batches.
  uint64_t ended_count_ = 0;
  uint64_t buffered_bytes_ = 0;  // Of the ended transactions.
  Status status_;
  Notifier progress_{runtime_};
  TaskScope scope_{runtime_};
};

}  // namespace

Task<Result<std::unique_ptr<IngestWriter>>> IngestWriter::Attach(const ClusterAccess& cluster,
                                                                 SlotSet slots) {
  CO_ASSIGN_OR_RETURN(FollowingStatus status, co_await FetchFollowingStatus(cluster, slots));
  std::optional<SourceSession> session = status.FindLatestSession();
  if (!session || session->kind != SourceKind::kImport) {
    co_return MakeError(ErrorCode::kAborted, "the cluster has no import");
  }
  session->state = SessionState::kFollowing;
  session->follower_id = cluster.runtime.GetRandom() | 1;
  CO_RETURN_IF_ERROR(
      co_await ChangeSessionsByOwner(cluster, {SessionAction::kAttach, {slots, *session}}));
  CO_ASSIGN_OR_RETURN(status, co_await FetchFollowingStatus(cluster, slots));
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await FetchLayoutWithRetry(cluster));
  co_return std::make_unique<PeerIngestWriter>(cluster, layout, std::move(*session), slots,
                                               std::move(status));
}

}  // namespace pinkv
