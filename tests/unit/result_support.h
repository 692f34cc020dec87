#pragma once

#include <optional>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/result.h"

namespace pinkv {

template <typename T>
T Unwrap(Result<T> result) {
  PINKV_CHECK(result, "{}", result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename T>
std::optional<ErrorCode> GetErrorCode(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

}  // namespace pinkv
