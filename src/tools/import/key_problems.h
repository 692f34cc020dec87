// The keys of a source that pinkv cannot hold.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "tools/import/source_scope.h"

namespace pinkv {

class KeyProblems {
 public:
  static constexpr uint64_t kMaxListedCount = 100;

  void Add(std::string_view key, std::string_view cause) {
    if (++count_ <= kMaxListedCount) lines_ += fmt::format("\n  {}: {}", QuoteKey(key), cause);
  }

  // Fails with kLimitExceeded if there is such a key. The message has one on each further line.
  Status CheckIsEmpty() const {
    if (count_ == 0) return {};
    return MakeError(ErrorCode::kLimitExceeded,
                     "pinkv cannot hold {} of the source's keys. Delete or convert them, and start "
                     "the importer again.{}{}",
                     count_, lines_, count_ > kMaxListedCount ? "\n  ..." : "");
  }

 private:
  uint64_t count_ = 0;
  std::string lines_;
};

}  // namespace pinkv
