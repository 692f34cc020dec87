// Reads the payloads of RESTORE. See docs/formats/dump-payload.md.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string_view>

#include "base/memory_quota.h"
#include "base/result.h"
#include "server/commands/member.h"

namespace pinkv {

inline constexpr std::string_view kBadPayloadError = "ERR Bad data format";
inline constexpr std::string_view kPayloadChecksumError =
    "ERR DUMP payload version or checksum are wrong";

// Accounts for the buffers in which a payload is decoded.
class PayloadMemory {
 public:
  void ChargeTo(MemoryQuota& quota, uint64_t payload_bytes) {
    reservation_.emplace(quota);
    payload_bytes_ = payload_bytes;
  }
  // Call it before a buffer that the reader keeps grows by `byte_count`.
  Status ReserveGrowth(uint64_t byte_count) {
    buffer_bytes_ += byte_count;
    // The request's own copies of the payload must not cause its refusal.
    const uint64_t excess_bytes = std::min(buffer_bytes_, kMaxPayloadCopyCount * payload_bytes_);
    if (!reservation_ || reservation_->TryResize(buffer_bytes_, excess_bytes)) return {};
    return reservation_->MakeRetryableError("decompressed payload");
  }

 private:
  // In the connection's input, in a MULTI block and in a Lua heap.
  static constexpr uint64_t kMaxPayloadCopyCount = 3;

  std::optional<MemoryReservation> reservation_;
  uint64_t payload_bytes_ = 0;
  uint64_t buffer_bytes_ = 0;
};

// Decodes one encoding of a value. A string, or an element of a list, is the value of a member.
class PayloadReader : public PayloadMemory {
 public:
  explicit PayloadReader(std::string_view body) : reader_(body) {}
  virtual ~PayloadReader() = default;

  // Returns nullopt after the last member. The member is valid until the next call. A failure is a
  // user error, or kLimitExceeded if the quota has no room for a decompressed string.
  virtual Result<std::optional<CollectionMember>> ReadNextMember() = 0;

  // In a snapshot, other values follow. After the last member, remaining() starts with them.
  void AllowTrailingBytes() { allows_trailing_bytes_ = true; }
  std::string_view remaining() const { return reader_.remaining(); }

 protected:
  bool IsAtValidEnd() const { return reader_.ok() && (allows_trailing_bytes_ || reader_.empty()); }

  ByteReader reader_;

 private:
  bool allows_trailing_bytes_ = false;
};

// A payload with a valid checksum and a supported encoding. Its members are not validated.
struct DumpPayload {
  // Its buffers are charged to `quota`, unless that is null.
  std::unique_ptr<PayloadReader> CreateReader(MemoryQuota* quota = nullptr) const {
    std::unique_ptr<PayloadReader> reader = create_reader(type, body);
    if (quota != nullptr) reader->ChargeTo(*quota, body.size());
    return reader;
  }

  ValueType type = ValueType::kString;
  std::string_view body;
  std::unique_ptr<PayloadReader> (*create_reader)(ValueType type, std::string_view body) = nullptr;
  bool allows_duplicates = false;
  uint8_t rdb_type = 0;  // For a stream, which has no PayloadReader.
};

// Returns nullopt unless `bytes` have the version and the checksum of releases 0.1.0 and 0.2.0.
std::optional<Result<DumpPayload>> ParseLegacyPayload(std::string_view bytes);

}  // namespace pinkv
