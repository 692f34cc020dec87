// The single error type, and macros that propagate it.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <string>
#include <utility>

namespace pinkv {

// The numeric values are part of the peer protocol: append only.
enum class ErrorCode : uint8_t {
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kConflict,       // A precondition no longer holds: stale epoch, revision or attempt.
  kLimitExceeded,  // A stated size, count or memory limit.
  kNoSpace,
  kIo,
  // Media damage: a stored file is missing, truncated or fails its checksum. No other code may lead
  // to the repair of a file.
  kCorruption,
  kUnsupportedVersion,
  kUnavailable,  // Connection closed or refused, or the callee cannot serve now.
  kTimeout,
  kAborted,
  kMalformed,  // A reply, message or record arrived intact, but cannot be parsed.
  kInternal,   // An invariant does not hold, although every checksum matches.
  kDataLoss,   // No copy of the shard can read the requested data.
  // The process lacks descriptors, threads or kernel memory. It says nothing about a file or disk.
  kResourceExhausted,
  // Version 0.4 lacks the following codes, so a peer receives kUnavailable in their place.
  kUnauthenticated,   // The server rejects the password or the token.
  kPermissionDenied,  // The server accepts the user, but not this request of it.
  kInProgress,        // Nothing was changed. The request can succeed once a running task has ended.
  kUserError,         // The message is the error reply of a command. See commands/errors.h.
};

// True if `code`, from an operation on a store's own files, means that the store must stop.
constexpr bool IsStorageFailure(ErrorCode code) {
  return code == ErrorCode::kIo || code == ErrorCode::kCorruption ||
         code == ErrorCode::kMalformed || code == ErrorCode::kInternal ||
         code == ErrorCode::kResourceExhausted;
}

struct Error {
  ErrorCode code = ErrorCode::kAborted;
  std::string message;

  bool operator==(const Error&) const = default;
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

template <typename... Args>
[[nodiscard]] std::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Args...> format,
                                               Args&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(arguments)...)});
}

}  // namespace pinkv

template <>
struct fmt::formatter<pinkv::Error> : fmt::formatter<fmt::string_view> {
  auto format(const pinkv::Error& error, format_context& context) const {
    return formatter<fmt::string_view>::format(error.message, context);
  }
};

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define PINKV_CONCAT_TOKENS(a, b) a##b
#define PINKV_CONCAT(a, b) PINKV_CONCAT_TOKENS(a, b)
#define PINKV_PROPAGATE(return_keyword, ...)                           \
  do {                                                                 \
    if (auto pinkv_status = (__VA_ARGS__); !pinkv_status) [[unlikely]] \
      return_keyword std::unexpected(std::move(pinkv_status).error()); \
  } while (false)
#define PINKV_ASSIGN(return_keyword, result, target, ...)      \
  auto result = (__VA_ARGS__);                                 \
  if (!result) [[unlikely]]                                    \
    return_keyword std::unexpected(std::move(result).error()); \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)

#define RETURN_IF_ERROR(...) PINKV_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) PINKV_PROPAGATE(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  PINKV_ASSIGN(return, PINKV_CONCAT(pinkv_result_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  PINKV_ASSIGN(co_return, PINKV_CONCAT(pinkv_result_, __LINE__), target, __VA_ARGS__)
