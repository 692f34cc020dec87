// ComputeChecksum with 256-bit vectors. On x86 it requires a processor that has them.
#pragma once

#include <cstddef>
#include <cstdint>

namespace pinkv {

uint64_t ComputeChecksumWithAvx2(const char* data, size_t size, uint64_t seed);

}  // namespace pinkv
