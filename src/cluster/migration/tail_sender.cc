#include "cluster/migration/tail_sender.h"

#include "cluster/membership/log_copy.h"
#include "cluster/migration/tail_filter.h"

namespace pinkv {

// Each message is one step on the loops of the target's copies. A handoff takes larger ones.
constexpr size_t kCachedChunkBytes = 128 * kKiB;
// The target's primary sends each record to two replicas.
constexpr uint64_t kTargetFanOut = 2;

Task<Status> TailSender::SendCommittedRecords(LogAddress end) {
  return SendRecords(end, /*includes_uncommitted=*/false, [this, end]() -> Status {
    if (!store_.failure() && store_.applied().address >= end) return {};
    return MakeError(ErrorCode::kUnavailable, "the copy no longer has address {}", end);
  });
}

Task<Status> TailSender::SendAppendedRecords(LogAddress end, std::function<Status()> check_epoch) {
  return SendRecords(end, /*includes_uncommitted=*/true, std::move(check_epoch));
}

Task<Status> TailSender::SendRecords(LogAddress end, bool includes_uncommitted,
                                     std::function<Status()> check_log) {
  Runtime& runtime = store_.context().runtime;
  std::string records;
  while (sent_address_ < end) {
    const MonotonicTime start_time = runtime.Now();
    CO_RETURN_IF_ERROR(check_log());
    // Only a decrease of the minimum lag is charged, so it falls at the scheduler's rate whatever
    // the write rate is.
    const uint64_t lag_bytes = store_.log().end().address - sent_address_;
    const uint64_t gained_bytes =
        std::min(min_lag_bytes_ - std::min(min_lag_bytes_, lag_bytes), kBackgroundStepBytes);
    min_lag_bytes_ = std::min(min_lag_bytes_, lag_bytes);
    std::optional<Buffer> batches = store_.log().ReadCachedBatches(
        sent_address_, includes_uncommitted ? kLogChunkBytes : kCachedChunkBytes);
    if (!batches) {
      if (gained_bytes > 0) {
        co_await store_.context().scheduler.Acquire(runtime, WorkClass::kCompaction, gained_bytes);
      }
      // On a disk at its IOPS cap, small reads are slower than the log grows.
      const uint64_t max_bytes = lag_bytes - min_lag_bytes_ >= kMiB ? kMiB : kBackgroundStepBytes;
      CO_RETURN_IF_ERROR(check_log());
      CO_ASSIGN_OR_RETURN(batches, co_await store_.ReadBatches(sent_address_, max_bytes));
      CO_RETURN_IF_ERROR(check_log());
    }
    const LogAddress applied = store_.applied().address;
    const size_t size = includes_uncommitted ? batches->size() : applied - sent_address_;
    records.clear();
    CO_ASSIGN_OR_RETURN(const TailRecords tail,
                        FilterBatches(batches->view().substr(0, size), slots_, records));
    sent_address_ = tail.end;
    connection_.Send(tail.end <= applied ? TailMessage(tail)
                                         : UncommittedRecords{tail, store_.log().end().epoch},
                     Buffer::CopyPadded(records).Slice(0, records.size()));
    CO_RETURN_IF_ERROR(co_await connection_.WaitForOutput(kLogChunkBytes));
    if (is_paced_ && gained_bytes > 0 && !records.empty()) {
      const uint64_t charged_bytes =
          kTargetFanOut *
          std::min<uint64_t>(records.size(), records.size() * gained_bytes / batches->size());
      runtime.ReachProbe("migration.tail_paced");
      co_await runtime.SleepUntil(start_time +
                                  store_.context().scheduler.ChargeCatchUp(runtime, charged_bytes));
    }
    if (sent_address_ < end) co_await runtime.Yield();
  }
  co_return {};
}

}  // namespace pinkv
