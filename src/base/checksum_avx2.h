// Internal to checksum.cc.
#pragma once

#include <cstddef>
#include <cstdint>

namespace pinkv {

// ComputeChecksum for an x86-64 processor that supports AVX2.
uint64_t ComputeChecksumWithAvx2(const char* data, size_t size, uint64_t seed);

}  // namespace pinkv
