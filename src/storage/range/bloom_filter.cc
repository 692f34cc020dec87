#include "storage/range/bloom_filter.h"

#include "base/units.h"

namespace pinkv::range {
namespace {

constexpr size_t kLineBytes = 64;
constexpr int kProbeCount = 6;

size_t GetLineOffset(size_t filter_size, uint64_t hash) {
  return ((hash >> 32) * (filter_size / kLineBytes) >> 32) * kLineBytes;
}

// Calls visit(byte_offset, bit_mask) for each bit of `hash`.
template <typename Visitor>
void VisitBits(size_t filter_size, uint64_t hash, Visitor visit) {
  const size_t line_offset = GetLineOffset(filter_size, hash);
  uint64_t bits = hash * 0x9e3779b97f4a7c15;
  for (int probe = 0; probe < kProbeCount; ++probe, bits <<= 9) {
    visit(line_offset + (bits >> 58), 1U << (bits >> 55 & 7));
  }
}

}  // namespace

std::string BuildBloomFilter(std::span<const uint64_t> hashes, size_t bits_per_hash) {
  std::string filter(AlignUp(hashes.size() * bits_per_hash / 8, kLineBytes), '\0');
  auto* bytes = reinterpret_cast<uint8_t*>(filter.data());
  for (const uint64_t hash : hashes) {
    VisitBits(filter.size(), hash, [&](size_t offset, unsigned mask) { bytes[offset] |= mask; });
  }
  return filter;
}

bool MayContain(std::string_view filter, uint64_t hash) {
  if (filter.size() < kLineBytes) return false;
  unsigned missing_bits = 0;
  VisitBits(filter.size(), hash, [&](size_t offset, unsigned mask) {
    missing_bits |= mask & ~static_cast<uint8_t>(filter[offset]);
  });
  return missing_bits == 0;
}

void PrefetchFilterLine(std::string_view filter, uint64_t hash) {
  if (filter.size() < kLineBytes) return;
  // The filter is not aligned, so its line may span two cache lines.
  const char* line = &filter[GetLineOffset(filter.size(), hash)];
  __builtin_prefetch(line);
  __builtin_prefetch(line + kLineBytes - 1);
}

}  // namespace pinkv::range
