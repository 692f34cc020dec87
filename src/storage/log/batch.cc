#include "storage/log/batch.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/encoding.h"

namespace pinkv {
namespace {

constexpr uint8_t kBatchFormatVersion = 1;

struct [[gnu::packed]] BatchHeader {
  uint64_t checksum;  // Of every later byte of the batch.
  uint8_t format_version;
  uint8_t has_control_record;
  uint32_t records_size;
  uint64_t previous_checksum;
  uint64_t address;
  uint64_t epoch;
  int64_t logged_time;
};
static_assert(sizeof(BatchHeader) == kBatchHeaderBytes);

uint64_t ComputeBatchChecksum(std::string_view batch) {
  return ComputeChecksum(batch.substr(sizeof(BatchHeader::checksum)));
}

}  // namespace

LogPosition AppendBatch(std::string& output, const LogPosition& previous, Epoch epoch,
                        UnixMillis logged_time, bool has_control_record, std::string_view records) {
  const size_t offset = output.size();
  output.resize(offset + kBatchHeaderBytes + records.size());
  return EncodeBatch(&output[offset], previous, epoch, logged_time, has_control_record, records);
}

LogPosition EncodeBatch(char* output, const LogPosition& previous, Epoch epoch,
                        UnixMillis logged_time, bool has_control_record, std::string_view records) {
  const size_t size = kBatchHeaderBytes + records.size();
  PINKV_CHECK(size <= kMaxBatchBytes, "batch of {} bytes", size);
  StoreFixed(output, BatchHeader{.format_version = kBatchFormatVersion,
                                 .has_control_record = has_control_record,
                                 .records_size = static_cast<uint32_t>(records.size()),
                                 .previous_checksum = previous.checksum,
                                 .address = previous.address.value,
                                 .epoch = epoch.value,
                                 .logged_time = logged_time});
  std::copy_n(records.begin(), records.size(), output + kBatchHeaderBytes);
  const uint64_t checksum = ComputeBatchChecksum({output, size});
  StoreFixed(output, checksum);
  return {epoch, previous.address + size, checksum};
}

Result<Batch> ReadBatch(std::string_view& input) {
  const size_t size = PeekBatchSize(input);
  if (size > std::min(input.size(), kMaxBatchBytes)) {
    return MakeError(ErrorCode::kCorruption,
                     "batch declares {} bytes, but {} are present and the limit is {}", size,
                     input.size(), kMaxBatchBytes);
  }
  const auto header = LoadFixed<BatchHeader>(input.begin());
  if (header.format_version != kBatchFormatVersion) {
    return MakeError(ErrorCode::kUnsupportedVersion, "batch has format version {}, expected {}",
                     header.format_version, kBatchFormatVersion);
  }
  const LogAddress address{header.address};
  const Batch batch{.address = address,
                    .previous_checksum = header.previous_checksum,
                    .end = {Epoch{header.epoch}, address + size, header.checksum},
                    .logged_time = header.logged_time,
                    .has_control_record = header.has_control_record != 0,
                    .records = input.substr(kBatchHeaderBytes, header.records_size)};
  input.remove_prefix(size);
  return batch;
}

Result<Batch> ReadVerifiedBatch(std::string_view& input, const LogPosition& previous) {
  const size_t size = PeekBatchSize(input);
  if (size <= input.size() &&
      ComputeBatchChecksum(input.substr(0, size)) != LoadFixed<uint64_t>(input.begin())) {
    return MakeError(ErrorCode::kCorruption, "checksum mismatch in the batch at address {}",
                     previous.address);
  }
  ASSIGN_OR_RETURN(const Batch batch, ReadBatch(input));
  if (batch.address != previous.address || batch.previous_checksum != previous.checksum ||
      batch.end.epoch < previous.epoch) {
    return MakeError(ErrorCode::kCorruption,
                     "batch (epoch {}, address {}, previous checksum {:x}) does not follow the "
                     "position (epoch {}, address {}, checksum {:x})",
                     batch.end.epoch, batch.address, batch.previous_checksum, previous.epoch,
                     previous.address, previous.checksum);
  }
  return batch;
}

std::optional<Batch> ReadIntactBatch(std::string_view input) {
  const size_t size = PeekBatchSize(input);
  if (size > std::min(input.size(), kMaxBatchBytes)) return std::nullopt;
  const auto header = LoadFixed<BatchHeader>(input.begin());
  if (header.format_version != kBatchFormatVersion ||
      header.checksum != ComputeBatchChecksum(input.substr(0, size))) {
    return std::nullopt;
  }
  return ReadBatch(input).value();
}

size_t PeekBatchSize(std::string_view input) {
  return kBatchHeaderBytes + ByteReader(input).ReadFixed<BatchHeader>().records_size;
}

LogAddress PeekBatchAddress(std::string_view input) {
  return {ByteReader(input).ReadFixed<BatchHeader>().address};
}

size_t MeasureWholeBatches(std::string_view input, size_t max_bytes) {
  size_t size = 0;
  while (true) {
    const size_t next_size = size + PeekBatchSize(input.substr(size));
    if (next_size > input.size() || (size > 0 && next_size > max_bytes)) return size;
    size = next_size;
  }
}

}  // namespace pinkv
