#include "server/resp/reply_writer.h"

#include <algorithm>
#include <charconv>
#include <cstring>

#include "server/resp/numbers.h"

namespace pinkv {
namespace {

// A type byte, a 64-bit integer and CRLF.
constexpr size_t kMaxNumberLineBytes = 23;
constexpr size_t kLargeReplyBytes = 4 * kMiB;
constexpr size_t kMovedBytesPerStep = kMiB;

char* EncodeLineEnd(char* output) {
  output[0] = '\r';
  output[1] = '\n';
  return output + 2;
}

char* EncodeLine(char* output, std::string_view text) {
  for (const char byte : text) *output++ = byte == '\r' || byte == '\n' ? ' ' : byte;
  return EncodeLineEnd(output);
}

inline char* EncodeNumberLine(char* output, char type, int64_t value) {
  *output++ = type;
  if (value < 0 || value >= 100)
    return EncodeLineEnd(std::to_chars(output, output + 20, value).ptr);
  if (value >= 10) *output++ = static_cast<char>('0' + value / 10);
  *output++ = static_cast<char>('0' + value % 10);
  return EncodeLineEnd(output);
}

// Appends up to `max_bytes` with one capacity check. `encode` returns the end of what it wrote.
void AppendEncoded(std::string& output, size_t max_bytes, auto encode) {
  const size_t offset = output.size();
  output.resize_and_overwrite(offset + max_bytes, [&](char* data, size_t) {
    return static_cast<size_t>(encode(data + offset) - data);
  });
}

}  // namespace

void ReplyWriter::WriteDouble(double value) {
  DoubleBuffer buffer;
  const std::string_view text = FormatDouble(value, buffer);
  is_resp3() ? WriteLine(',', text) : WriteBulkString(text);
}

void ReplyWriter::WriteBulkString(std::string_view bytes) {
  AppendEncoded(output_, kMaxNumberLineBytes + bytes.size() + 2, [&](char* output) {
    output = EncodeNumberLine(output, '$', std::ssize(bytes));
    return EncodeLineEnd(output + bytes.copy(output, bytes.size()));
  });
}

void ReplyWriter::WriteVerbatimString(std::string_view text, std::string_view format) {
  WriteVerbatimHeader(text.size(), format);
  WriteEncoded(text);
  WriteStringEnd();
}

void ReplyWriter::WriteVerbatimHeader(uint64_t size, std::string_view format) {
  if (!is_resp3()) return WriteBulkHeader(size);
  std::string prefix = "   :";
  format.copy(prefix.data(), prefix.size() - 1);
  WriteNumber('=', static_cast<int64_t>(prefix.size() + size));
  WriteEncoded(prefix);
}

void ReplyWriter::WriteBigNumber(std::string_view digits) {
  is_resp3() ? WriteEncoded("(") : WriteBulkHeader(digits.size());
  AppendEncoded(output_, digits.size() + 2,
                [&](char* output) { return EncodeLine(output, digits); });
}

Task<> ReplyWriter::MoveHeader(Executor& executor, size_t header_offset, size_t offset) {
  const std::string header(GetBytesFrom(header_offset));
  for (size_t end = header_offset; end > offset;) {
    const size_t byte_count = std::min(end - offset, kMovedBytesPerStep);
    end -= byte_count;
    char* source = output_.data() + start_ + end;
    std::memmove(source + header.size(), source, byte_count);
    if (end > offset) co_await executor.Yield();
  }
  header.copy(output_.data() + start_ + offset, header.size());
}

Status ReplyWriter::CheckLargeSize() {
  const size_t size_bytes = std::max(size(), announced_size_);
  if (size_bytes > kMaxReplyBytes) {
    size_status_ =
        MakeError(ErrorCode::kLimitExceeded, "reply exceeds the limit of {} bytes", kMaxReplyBytes);
  } else if (reservation_ != nullptr && !reservation_->TryResize(size_bytes)) {
    size_status_ = reservation_->MakeRetryableError("reply");
  } else if (size_bytes >= kLargeReplyBytes && output_.capacity() < kMaxReplyBytes) {
    // Each later doubling would copy everything in one step. Untouched pages are not resident.
    output_.reserve(start_ + kMaxReplyBytes + kLargeReplyBytes);
  }
  return size_status_;
}

void ReplyWriter::WriteNumber(char type, int64_t value) {
  AppendEncoded(output_, kMaxNumberLineBytes,
                [&](char* output) { return EncodeNumberLine(output, type, value); });
}

void ReplyWriter::WriteLine(char type, std::string_view text) {
  AppendEncoded(output_, text.size() + 3, [&](char* output) {
    *output = type;
    return EncodeLine(output + 1, text);
  });
}

}  // namespace pinkv
