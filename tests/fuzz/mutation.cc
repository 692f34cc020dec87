#include "fuzz/mutation.h"

#include <cstdint>

#include "base/serialization.h"

namespace pinkv {
namespace {

constexpr size_t kMaxEditBytes = 10;

// Arbitrary bytes, or a varint next to a power of two.
std::string ConsumeReplacement(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) {
    return input.ConsumeBytesAsString(input.ConsumeIntegralInRange<size_t>(0, kMaxEditBytes));
  }
  const uint64_t mask = UINT64_MAX >> input.ConsumeIntegralInRange(0, 63);
  return Encode(mask + input.ConsumeIntegralInRange<uint64_t>(0, 1));
}

}  // namespace

void OverwriteBytes(FuzzedDataProvider& input, std::string& bytes, size_t offset) {
  if (input.ConsumeBool()) {
    ConsumeReplacement(input).copy(&bytes[offset], bytes.size() - offset);
  } else {
    bytes[offset] = static_cast<char>(bytes[offset] + input.ConsumeIntegralInRange(-4, 4));
  }
}

void EditBytes(FuzzedDataProvider& input, std::string& bytes) {
  const auto offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size());
  if (offset < bytes.size() && input.ConsumeBool()) return OverwriteBytes(input, bytes, offset);
  const auto erased_size = input.ConsumeIntegralInRange<size_t>(0, 3);
  bytes.replace(offset, erased_size, ConsumeReplacement(input));
}

}  // namespace pinkv
