// LZ4 compression of the chunks in one frame. See journal/migration-speed.md.
#pragma once

#include <optional>

#include "base/result.h"
#include "io/buffer.h"

namespace pinkv::transfer {

// Returns nullopt unless that saves an eighth of `chunks`.
std::optional<Buffer> CompressFrame(std::string_view chunks);
// Fails with kInvalidArgument if `payload` is malformed or expands beyond kBackgroundStepBytes.
Result<Buffer> DecompressFrame(std::string_view payload);

}  // namespace pinkv::transfer
