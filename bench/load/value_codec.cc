#include "load/value_codec.h"

#include <algorithm>
#include <cmath>

#include "base/encoding.h"
#include "load/random.h"

namespace pinkv::bench {
namespace {

constexpr size_t kHeaderSize = sizeof(uint32_t);
constexpr size_t kWordSize = sizeof(uint64_t);

}  // namespace

double ValueSizeRange::ComputeMean() const {
  if (min_bytes == max_bytes) return min_bytes;
  return (max_bytes - min_bytes) / (std::log(max_bytes) - std::log(min_bytes));
}

ValueCodec::ValueCodec(uint64_t seed, ValueSizeRange sizes)
    : seed_(seed),
      min_bytes_(std::max(sizes.min_bytes, kMinValueSize)),
      log_size_ratio_(std::log(std::max(sizes.max_bytes, kMinValueSize) / min_bytes_)) {}

size_t ValueCodec::ComputeSize(double fraction) const {
  return std::lround(min_bytes_ * std::exp(fraction * log_size_ratio_));
}

std::string_view ValueCodec::GenerateValue(uint64_t id, uint32_t version,
                                           std::string& buffer) const {
  const uint64_t register_seed = DeriveSeed(seed_, id);
  Random random(DeriveSeed(register_seed, version));
  const size_t size = ComputeSize(random.DrawFraction());
  if (buffer.size() < size + kWordSize) buffer.resize(size + kWordSize);
  char* const data = buffer.data();
  StoreFixed(data, static_cast<uint32_t>(version ^ register_seed));
  for (size_t offset = kHeaderSize; offset < size; offset += kWordSize) {
    StoreFixed(data + offset, random.DrawBits());
  }
  return {data, size};
}

std::optional<uint32_t> ValueCodec::DecodeVersion(uint64_t id, std::string_view value) const {
  ByteReader reader(value);
  const uint64_t register_seed = DeriveSeed(seed_, id);
  const auto version = static_cast<uint32_t>(reader.ReadFixed<uint32_t>() ^ register_seed);
  Random random(DeriveSeed(register_seed, version));
  if (value.size() != ComputeSize(random.DrawFraction())) return std::nullopt;
  while (reader.remaining().size() > kWordSize) {
    if (reader.ReadFixed<uint64_t>() != random.DrawBits()) return std::nullopt;
  }
  char last_word[kWordSize];
  StoreFixed(last_word, random.DrawBits());
  if (!std::string_view(last_word, kWordSize).starts_with(reader.remaining())) return std::nullopt;
  return version;
}

}  // namespace pinkv::bench
