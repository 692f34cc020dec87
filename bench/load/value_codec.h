// Incompressible values that are a function of (seed, register id, version).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace pinkv::bench {

// A masked version number and 8 bytes that depend on the register and the version.
inline constexpr uint32_t kMinValueSize = 12;

// Sizes are log-uniform between the inclusive bounds.
struct ValueSizeRange {
  uint32_t min_bytes = 64;
  uint32_t max_bytes = 1024;

  double ComputeMean() const;
};

class ValueCodec {
 public:
  // Sizes below kMinValueSize are rounded up.
  ValueCodec(uint64_t seed, ValueSizeRange sizes);

  // Overwrites `buffer` with the value and returns a view of it.
  std::string_view GenerateValue(uint64_t id, uint32_t version, std::string& buffer) const;
  // The version, if every byte of `value` is what GenerateValue produces for it and `id`.
  std::optional<uint32_t> DecodeVersion(uint64_t id, std::string_view value) const;

 private:
  size_t ComputeSize(double fraction) const;

  uint64_t seed_;
  double min_bytes_;
  double log_size_ratio_;
};

}  // namespace pinkv::bench
