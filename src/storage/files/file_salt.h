// The salt of a new section file. See docs/formats/section-file.md.
#pragma once

#include <algorithm>

#include "base/checksum.h"
#include "storage/files/file_registry.h"

namespace pinkv {

// The name has the file's sequence number and random bits, and survives a move of its directory.
inline uint32_t ComputeFileSalt(const DataFile& file) {
  const std::string_view path = file.path();
  return std::max(ComputeShortChecksum(path.substr(path.rfind('/') + 1)), 1U);
}

}  // namespace pinkv
