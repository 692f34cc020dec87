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
  // The arguments of a longer request that arrives in parts are deferred.
  uint64_t max_immediate_argument_count = UINT64_MAX;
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

  // True if Parse failed because the input is HTTP. A web page can send such a request to any port,
  // and the lines of its body would be inline commands.
  bool is_http() const { return is_http_; }

  // The arguments of the last request that are not appended yet. Its input must stay valid.
  size_t deferred_argument_count() const { return deferred_argument_count_; }
  void AppendDeferredArguments(size_t max_count, std::vector<std::string_view>& arguments);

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
  bool is_http_ = false;
  std::string_view deferred_input_;
  size_t deferred_argument_count_ = 0;
};

}  // namespace pinkv
