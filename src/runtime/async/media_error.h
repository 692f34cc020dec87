// Distinguishes damage to stored bytes from other errors.
#pragma once

#include "base/result.h"

namespace pinkv {

// True for the errors with which reading a damaged file fails.
inline bool IsMediaError(const Error& error) {
  return error.code == ErrorCode::kCorruption || error.code == ErrorCode::kIo;
}

}  // namespace pinkv
