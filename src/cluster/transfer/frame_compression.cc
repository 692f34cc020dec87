#include "cluster/transfer/frame_compression.h"

#include <lz4.h>

#include "runtime/pacing/background_scheduler.h"

namespace pinkv::transfer {

std::optional<Buffer> CompressFrame(std::string_view chunks) {
  const Buffer output = Buffer::Allocate(chunks.size());
  const auto input_size = static_cast<int>(chunks.size());
  const int size = LZ4_compress_default(
      chunks.data(), output.data(), static_cast<int>(chunks.size()), input_size - input_size / 8);
  if (size <= 0) return std::nullopt;
  return output.Slice(0, size);
}

std::optional<Buffer> FrameCompressor::Compress(std::string_view chunks) {
  static constexpr size_t kMaxFailureCount = 4;
  static constexpr size_t kSampleInterval = 13;
  const bool is_tried =
      uncompressed_count_ < kMaxFailureCount || uncompressed_count_ % kSampleInterval == 0;
  std::optional<Buffer> compressed = is_tried ? CompressFrame(chunks) : std::nullopt;
  uncompressed_count_ = compressed ? 0 : uncompressed_count_ + 1;
  return compressed;
}

Result<Buffer> DecompressFrame(std::string_view payload) {
  const Buffer output = Buffer::Allocate(kBackgroundStepBytes);
  const int size = LZ4_decompress_safe(payload.data(), output.data(),
                                       static_cast<int>(payload.size()), kBackgroundStepBytes);
  if (size > 0) return output.Slice(0, size);
  return MakeError(ErrorCode::kInvalidArgument, "malformed compressed frame of {} bytes",
                   payload.size());
}

}  // namespace pinkv::transfer
