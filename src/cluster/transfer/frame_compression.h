// LZ4 compression of the chunks in one frame. See journal/migration-speed.md.
#pragma once

#include <optional>

#include "base/result.h"
#include "runtime/async/buffer.h"

namespace pinkv::transfer {

// Returns nullopt unless that saves an eighth of `chunks`.
std::optional<Buffer> CompressFrame(std::string_view chunks);
// Fails with kInvalidArgument if `payload` is malformed or expands beyond kBackgroundStepBytes.
Result<Buffer> DecompressFrame(std::string_view payload);

// CompressFrame that tries only a sample of the frames after several consecutive failures.
class FrameCompressor {
 public:
  std::optional<Buffer> Compress(std::string_view chunks);

 private:
  size_t uncompressed_count_ = 0;  // Since the last compressed frame.
};

}  // namespace pinkv::transfer
