// Encodes replies in RESP2 or RESP3.
#pragma once

#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/memory_quota.h"
#include "runtime/async/executor.h"
#include "runtime/async/task.h"

namespace pinkv {

// Applies to everything that one ReplyWriter writes, so to a whole MULTI block.
inline constexpr uint64_t kMaxReplyBytes = 256 * kMiB;

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// Appends to a string, which outlives it and which nothing else changes meanwhile. RESP3 types are
// written as their RESP2 equivalents on a RESP2 connection. An aggregate is a header followed by
// its elements.
class ReplyWriter {
 public:
  // CheckSize charges the reply to `reservation`, unless that is null.
  ReplyWriter(std::string& output, Protocol protocol, MemoryReservation* reservation = nullptr)
      : output_(output), start_(output.size()), protocol_(protocol), reservation_(reservation) {}

  bool is_resp3() const { return protocol_ == Protocol::kResp3; }
  // The number of bytes that this writer has appended.
  size_t size() const { return output_.size() - start_; }
  // What was written since size() returned `offset`. Valid until the next write.
  std::string_view GetBytesFrom(size_t offset) const {
    return std::string_view(output_).substr(start_ + offset);
  }
  // Discards what was written since size() returned `offset`.
  void Truncate(size_t offset) {
    output_.resize(start_ + offset);
    announced_size_ = 0;
  }
  // Continues at the end of the string, which may have changed since Truncate(0).
  void Restart() { start_ = output_.size(); }
  // Makes CheckSize count the next `byte_count` bytes before they are written. Of many long values
  // that are written in steps, it refuses some at their start instead of all near their end.
  void AnnounceBytes(size_t byte_count) { announced_size_ = size() + byte_count; }
  // Fails with kLimitExceeded past kMaxReplyBytes or the quota, and keeps failing from then on.
  // Every loop that writes calls it.
  Status CheckSize() {
    return size() < MemoryReservation::kStepBytes && size_status_ ? Status() : CheckLargeSize();
  }
  // The quota for other memory that producing the reply takes; null if there is none.
  MemoryQuota* quota() const { return reservation_ != nullptr ? &reservation_->quota() : nullptr; }

  void WriteOk() { WriteEncoded("+OK\r\n"); }
  // In both, CR and LF become spaces. `message` starts with its code, such as "ERR".
  void WriteSimpleString(std::string_view text) { WriteLine('+', text); }
  void WriteError(std::string_view message) { WriteLine('-', message); }
  void WriteInteger(std::integral auto value) { WriteNumber(':', static_cast<int64_t>(value)); }
  void WriteDouble(double value);
  void WriteBulkString(std::string_view bytes);
  void WriteBulkStringOrNull(std::optional<std::string_view> bytes) {
    bytes ? WriteBulkString(*bytes) : WriteNull();
  }
  // Text for display, such as the output of INFO. `format` is cut or padded to three bytes.
  void WriteVerbatimString(std::string_view text, std::string_view format = "txt");
  // CR and LF become spaces.
  void WriteBigNumber(std::string_view digits);
  // For a string that is written in parts: a header, `size` bytes, and WriteStringEnd.
  void WriteBulkHeader(uint64_t size) { WriteNumber('$', static_cast<int64_t>(size)); }
  void WriteVerbatimHeader(uint64_t size, std::string_view format = "txt");
  void WriteStringEnd() { WriteEncoded("\r\n"); }
  void WriteNull() { WriteEncoded(is_resp3() ? "_\r\n" : "$-1\r\n"); }
  void WriteNullArray() { WriteEncoded(is_resp3() ? "_\r\n" : "*-1\r\n"); }

  void WriteArrayHeader(uint64_t count) { WriteNumber('*', static_cast<int64_t>(count)); }
  void WriteSetHeader(uint64_t count) {
    WriteNumber(is_resp3() ? '~' : '*', static_cast<int64_t>(count));
  }
  void WritePushHeader(uint64_t count) {
    WriteNumber(is_resp3() ? '>' : '*', static_cast<int64_t>(count));
  }
  void WriteMapHeader(uint64_t pair_count) {
    is_resp3() ? WriteNumber('%', static_cast<int64_t>(pair_count))
               : WriteArrayHeader(2 * pair_count);
  }
  // For a header that depends on what follows it. Moves the bytes from `header_offset` on to
  // `offset`; both are results of size(). It yields while it moves a long reply.
  Task<> MoveHeader(Executor& executor, size_t header_offset, size_t offset);

  // Appends bytes that are already in this writer's protocol.
  void WriteEncoded(std::string_view bytes) { output_.append(bytes); }

 private:
  Status CheckLargeSize();
  void WriteNumber(char type, int64_t value);
  void WriteLine(char type, std::string_view text);

  std::string& output_;
  size_t start_;
  size_t announced_size_ = 0;
  Protocol protocol_;
  MemoryReservation* reservation_;
  Status size_status_;
};

}  // namespace pinkv
