// Divides the work of one command into steps of about 100 microseconds.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/units.h"
#include "server/resp/reply_writer.h"

namespace pinkv {

// The slowest kind of iteration, an update in the range index, takes a few microseconds.
inline constexpr uint64_t kIterationsPerYield = 64;
// Copying this much into new memory takes as long as an iteration.
inline constexpr uint64_t kBytesPerIteration = 4 * kKiB;
inline constexpr uint64_t kBytesPerStep = kIterationsPerYield * kBytesPerIteration;

// The weight of an iteration that copies or hashes `bytes`.
inline uint64_t CountIterations(std::string_view bytes) {
  return 1 + bytes.size() / kBytesPerIteration;
}

class LoopPacer {
 public:
  explicit LoopPacer(const ReplyWriter& reply) : reply_(reply), reply_size_(reply.size()) {}

  // Also counts the growth of the reply. Returns true if the caller must yield.
  bool AddIterations(uint64_t count) {
    iteration_count_ += count;
    if (iteration_count_ < kIterationsPerYield && reply_.size() < reply_size_ + kBytesPerStep) {
      return false;
    }
    iteration_count_ = 0;
    reply_size_ = reply_.size();
    return true;
  }

 private:
  const ReplyWriter& reply_;
  size_t reply_size_;
  uint64_t iteration_count_ = 0;
};

}  // namespace pinkv
