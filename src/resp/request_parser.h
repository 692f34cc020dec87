// Parses client requests: arrays of bulk strings, and inline commands.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace pinkv {

inline constexpr uint64_t kMaxBulkBytes = 64 * kMiB;
inline constexpr uint64_t kMaxInlineRequestBytes = 64 * kKiB;

// A request is refused as soon as a header announces more than these.
struct RequestLimits {
  uint64_t max_argument_count = 1 << 20;
  uint64_t max_bulk_bytes = kMaxBulkBytes;
  uint64_t max_request_bytes = 128 * kMiB;
};

// An incremental parser for one connection. It keeps constant state for an incomplete request, and
// its total work is linear in the number of arguments however the bytes are split.
class RequestParser {
 public:
  // Call between requests.
  void set_limits(const RequestLimits& limits) { limits_ = limits; }

  // Parses the request at the start of `input`, appends its arguments, and returns its encoded
  // size. An empty request appends nothing and gets no reply. The arguments point into `input`,
  // unless arguments_are_copied().
  //
  // Returns 0 if the request is incomplete: call again with the same bytes, at any address,
  // followed by more. The message of an error is the reply to send before closing the connection.
  Result<size_t> Parse(std::string_view input, std::vector<std::string_view>& arguments);

  // True if the last request was inline. Its arguments are valid until the next Parse.
  bool arguments_are_copied() const { return arguments_are_copied_; }

 private:
  Result<size_t> ParseMultibulk(std::string_view input, std::vector<std::string_view>& arguments);
  Result<size_t> ParseInline(std::string_view input, std::vector<std::string_view>& arguments);

  RequestLimits limits_;
  // Progress in an incomplete request.
  size_t checked_bytes_ = 0;
  int64_t remaining_argument_count_ = 0;
  std::string unescaped_arguments_;
  bool arguments_are_copied_ = false;
};

}  // namespace pinkv
