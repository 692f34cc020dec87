// The append-only log of one shard copy, with group commit into recycled segments.
//
// Invariants:
//   - first_address() <= durable_address() <= end().address, all batch boundaries.
//   - No write touches a block that holds durable bytes, so a torn write cannot damage them.
//   - After a crash the log is a prefix of what was appended that includes everything durable.
//     Truncated and abandoned batches never reappear.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "storage/log/batch.h"
#include "storage/log/epoch_history.h"
#include "storage/log/log_recovery.h"
#include "storage/log/log_segment.h"
#include "storage/log/log_tail.h"
#include "storage/log/storage_context.h"

namespace pinkv {

class RecordLog {
 public:
  // Recovers the log around `origin`, the manifest's cut: retained segments before it stay
  // readable, and the batches after it are verified and made durable. Only segments written under
  // `log_id` count, so a new random id yields an empty log. A gap fails with kCorruption.
  // `changed` is notified whenever end(), durable_address() or is_out_of_space() changes.
  static Task<Result<std::unique_ptr<RecordLog>>> Open(StorageContext& context, uint64_t log_id,
                                                       LogOrigin origin, Notifier& changed);
  // An empty log at `origin`, for a `log_id` that was never used. Reads nothing, so unlike Open it
  // may be called while another log uses the same files.
  static std::unique_ptr<RecordLog> Create(StorageContext& context, uint64_t log_id,
                                           LogOrigin origin, Notifier& changed);

  LogAddress first_address() const { return first_address_; }
  // Other copies get no batch before this address, which is first_address() unless a later batch or
  // its import is unreadable or dropped. It is not stored: after a restart, a read raises it again.
  LogAddress first_streamable_address() const {
    return std::max(first_address_, min_streamable_address_);
  }
  // `address` need not be a boundary, and is at most the published checkpoint's cut.
  void RaiseFirstStreamableAddress(LogAddress address) {
    min_streamable_address_ = std::max(min_streamable_address_, address);
  }
  LogAddress durable_address() const { return durable_address_; }
  const LogPosition& end() const { return end_.position; }
  const EpochHistory& history() const { return end_.history; }
  // True while appended batches wait for disk space. The log retries by itself.
  bool is_out_of_space() const { return is_out_of_space_; }

  // The control batches after the origin, in log order, apart from those that were forgotten.
  const std::deque<ControlBatch>& control_batches() const { return control_batches_; }
  // Forgets those that end at or before `address`.
  void ForgetControlBatches(LogAddress address);

  // Appends one new batch. Callers bound end() - durable_address().
  void AppendRecords(Epoch epoch, UnixMillis logged_time, bool has_control_record,
                     std::string_view records);
  // Appends whole batches from another copy. Fails with kCorruption, at the first batch that does
  // not continue the checksum chain from end().
  Status AppendBatches(std::string_view batches);
  // See LogTail::OfferMemory.
  void OfferBatchMemory(Buffer memory) { tail_.OfferMemory(std::move(memory)); }

  // Whole, verified batches from the boundary `address` < end(), durable or not: at least one, and
  // otherwise at most `max_bytes`. Fails with kNotFound below first_address().
  Task<Result<Buffer>> ReadBatches(LogAddress address, size_t max_bytes);
  // The same from the in-memory tail, without copying; nullopt if `address` has left it.
  std::optional<Buffer> ReadCachedBatches(LogAddress address, size_t max_bytes) const;
  bool IsCached(LogAddress address) const { return tail_.FindBytes(address).has_value(); }
  // Verified bytes from any `address` in [first_address(), durable_address()): `size` of them, or
  // fewer that end at a batch boundary. Once started, it is not affected by ReleaseBefore.
  Task<Result<Buffer>> ReadBytes(LogAddress address, size_t size);

  // Durably removes everything from the boundary `address` on. No append may overlap the call.
  Task<Status> TruncateTail(LogAddress address);
  // Drops the segments before the batch that ends at the boundary `address`. Keeping that batch
  // makes the result independent of whether a later segment begins at `address`.
  void ReleaseBefore(LogAddress address);
  // Disk bytes of the segments that ReleaseBefore(address) drops.
  uint64_t CountBytesBefore(LogAddress address) const;

  // The segments that a recovery from `cut` depends on.
  std::vector<LogSegmentRef> ListRecoverySegments(LogAddress cut) const;
  // Continues the log in a new segment, even if nothing is appended. A recovery from that segment's
  // first address depends on no earlier one.
  void RequestNewSegment();
  bool is_new_segment_requested() const { return is_new_segment_requested_; }

  // Bounds the in-memory tail, apart from batches that are not durable yet.
  void SetCacheCapacity(uint64_t capacity_bytes);

 private:
  RecordLog(StorageContext& context, uint64_t log_id, RecoveredLog recovered, Notifier& changed);

  // `control_record` is empty unless the batch has one.
  void RecordAppend(const LogPosition& batch_end, std::string_view control_record);
  Task<Result<Buffer>> ReadSegments(LogAddress address, size_t size) const;
  Task<Result<Buffer>> ReadDurableBatches(LogAddress address, size_t max_bytes) const;
  std::unexpected<Error> MakeRangeError(LogAddress address) const;
  size_t CountReleasableSegments(LogAddress address) const;
  // Gives up the written bytes from the boundary `end` on, and the rest of the active segment.
  void AbandonWrittenBytes(LogAddress end);

  Task<> RunWriter();
  // Writes as many pending bytes as one write holds, or only a segment header if there are none.
  Task<Status> WriteGroup();
  Task<Result<LogSegmentRef>> CreateSegment();
  Task<Status> AppendToSegment(LogSegment& segment);
  // Makes `segment`, whose header is durable, the active one.
  void ActivateSegment(LogSegmentRef segment);
  Task<> SealSegment(LogSegmentRef segment);
  Task<> PrepareSpareFile();
  void ReportOutOfSpace();
  void Fail(const Error& error);

  StorageContext& context_;
  const uint64_t log_id_;
  Notifier& changed_;

  LogOrigin end_;
  std::deque<ControlBatch> control_batches_;
  LogAddress first_address_;
  LogAddress min_streamable_address_;
  LogAddress durable_address_;
  LogAddress written_address_;                 // Durable too, but possibly inside a batch.
  std::deque<LogAddress> pending_batch_ends_;  // Those after written_address_.
  uint64_t truncation_count_ = 0;
  LogTail tail_;
  uint64_t cache_capacity_bytes_ = 16 * kMiB;

  std::deque<LogSegmentRef> segments_;  // Contiguous, through written_address_.
  bool is_last_segment_writable_ = false;
  bool is_new_segment_requested_ = false;
  // They follow segments_ on disk, so recovery needs them until a newer header is durable.
  std::deque<LogSegmentRef> abandoned_segments_;
  FileRef spare_file_;
  uint64_t spare_size_bytes_;
  bool has_spare_allocation_failed_ = false;

  Buffer write_buffer_;
  std::vector<std::string_view> write_pieces_;
  bool is_out_of_space_ = false;
  std::optional<Error> failure_;
  Semaphore write_mutex_;
  Notifier appended_;
  Notifier spare_changed_;
  TaskScope scope_;
};

}  // namespace pinkv
