// The append-only log of one shard copy, with group commit into recycled segments.
//
// Invariants:
//   - first_address() <= durable_address() <= end().address, all batch boundaries.
//   - No write touches a block that holds durable bytes, so a torn write cannot damage them.
//   - After a crash the log is a prefix of what was appended that includes everything durable.
//     Truncated and abandoned batches never reappear.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "io/synchronization.h"
#include "log/batch.h"
#include "log/epoch_history.h"
#include "log/storage_context.h"

namespace pinkv {

// A position from which a log continues, with the history that leads to it.
struct LogOrigin {
  LogPosition position;
  EpochHistory history;
};

class RecordLog {
 public:
  // Recovers the log around `origin`, the manifest's cut: retained segments before it stay
  // readable, and the batches after it are verified and made durable. Only segments written under
  // `log_id` count, so a new random id yields an empty log. A gap fails with kCorruption.
  // `changed` is notified whenever end(), durable_address() or is_out_of_space() changes.
  static Task<Result<std::unique_ptr<RecordLog>>> Open(StorageContext& context, uint64_t log_id,
                                                       LogOrigin origin, Notifier& changed);

  LogAddress first_address() const;
  LogAddress durable_address() const;
  const LogPosition& end() const;
  const EpochHistory& history() const;
  // True while appended batches wait for disk space. The log retries by itself.
  bool is_out_of_space() const;

  // Appends one new batch. Callers bound end() - durable_address().
  void AppendRecords(Epoch epoch, UnixMillis logged_time, bool has_control_record,
                     std::string_view records);
  // Appends whole batches from another copy. Fails with kCorruption, at the first batch that does
  // not continue the checksum chain from end().
  Status AppendBatches(std::string_view batches);

  // Whole, verified batches from the boundary `address` < end(), durable or not: at least one, and
  // otherwise at most `max_bytes`. Fails with kNotFound below first_address().
  Task<Result<Buffer>> ReadBatches(LogAddress address, size_t max_bytes);
  // The same from the in-memory tail, without copying; nullopt if `address` has left it.
  std::optional<Buffer> ReadCachedBatches(LogAddress address, size_t max_bytes) const;

  // Durably removes everything from the boundary `address` on. No append may overlap the call.
  Task<Status> TruncateTail(LogAddress address);
  // Drops the segments that end at or before `address`.
  void ReleaseBefore(LogAddress address);
  // Disk bytes of the segments that ReleaseBefore(address) drops.
  uint64_t CountBytesBefore(LogAddress address) const;

  // Bounds the in-memory tail, apart from batches that are not durable yet.
  void SetCacheCapacity(uint64_t capacity_bytes);
};

}  // namespace pinkv
