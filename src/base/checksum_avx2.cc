// XXH3 once more, compiled for AVX2. The results are those of the baseline instruction set.
#ifdef __x86_64__
#include "base/checksum_avx2.h"

#include <immintrin.h>

#include <cstdlib>
#include <cstring>

#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#define XXH_INLINE_ALL
#define XXH_VECTOR XXH_AVX2
#include <xxhash.h>

uint64_t pinkv::ComputeChecksumWithAvx2(const char* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

#pragma clang attribute pop
#endif
