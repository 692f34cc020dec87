// A batch is the atomic unit of the log: a header and whole transactions. It occupies as many
// addresses as it has bytes, and is identical on disk, on the wire and on every copy.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "base/result.h"
#include "base/units.h"

namespace pinkv {

inline constexpr uint64_t kMaxBatchBytes = 256 * kMiB;
inline constexpr size_t kBatchHeaderBytes = 46;

// A batch boundary. The default value is the start of every shard's log.
struct LogPosition {
  Epoch epoch;  // Of the batch that ends here.
  LogAddress address;
  uint64_t checksum = 0;  // Of the batch that ends here. The next batch's checksum covers it.

  // Orders logs by (last epoch, end address), as recovery requires.
  auto operator<=>(const LogPosition&) const = default;
};

struct Batch {
  LogAddress address;
  uint64_t previous_checksum = 0;
  LogPosition end;
  UnixMillis logged_time = 0;  // The shard's logged time is the maximum so far.
  bool has_control_record = false;
  std::string_view records;  // Ends at end.address. Empty in a time record.
};

// Appends the batch that follows `previous` to `output`, and returns its end.
LogPosition AppendBatch(std::string& output, const LogPosition& previous, Epoch epoch,
                        UnixMillis logged_time, bool has_control_record, std::string_view records);
// The same into the kBatchHeaderBytes + records.size() bytes at `output`.
LogPosition EncodeBatch(char* output, const LogPosition& previous, Epoch epoch,
                        UnixMillis logged_time, bool has_control_record, std::string_view records);

// Removes the first batch from `input`. Checks its framing, but not its checksum.
Result<Batch> ReadBatch(std::string_view& input);
// The same, but fails with kCorruption unless the batch is intact and follows `previous`.
Result<Batch> ReadVerifiedBatch(std::string_view& input, const LogPosition& previous);
// The first batch of `input` if its checksum matches, wherever in a log it belongs.
std::optional<Batch> ReadIntactBatch(std::string_view input);

// The size that the first batch of `input` declares; kBatchHeaderBytes if its header is incomplete.
size_t PeekBatchSize(std::string_view input);
// The address that the first batch of `input` declares. Requires a complete header.
LogAddress PeekBatchAddress(std::string_view input);
// The size of the whole batches at the start of `input` that fit in `max_bytes`. The first batch
// counts even if it is larger.
size_t MeasureWholeBatches(std::string_view input, size_t max_bytes);

}  // namespace pinkv
