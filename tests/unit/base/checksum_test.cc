#include "base/checksum.h"

#include <gtest/gtest.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace pinkv {
namespace {

TEST(ChecksumTest, EqualsBaselineXxh3AtEverySizeAndAlignment) {
  std::string bytes(70'000, 0);
  for (size_t index = 0; index < bytes.size(); ++index)
    bytes[index] = static_cast<char>(index * index >> 3);
  for (size_t size = 0; size < 66'000; size += size < 2100 ? 1 : 997) {
    const std::string_view input = std::string_view(bytes).substr(size % 67, size);
    for (const uint64_t seed : {uint64_t{0}, size * 0x9e3779b97f4a7c15}) {
      ASSERT_EQ(ComputeChecksum(input, seed), XXH3_64bits_withSeed(input.data(), size, seed))
          << size;
    }
  }
}

}  // namespace
}  // namespace pinkv
