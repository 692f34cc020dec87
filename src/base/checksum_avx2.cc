// The only file that is compiled for AVX2. It includes no header with inline functions that other
// files use, because the linker could select its copies of them.
#include "base/checksum_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace pinkv {

uint64_t ComputeChecksumWithAvx2(const char* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

}  // namespace pinkv
