// The linker substitutes this for ComputeChecksum in the fuzzers. Every checksum is then valid, so
// mutated bytes reach the decoder behind it.
#include <cstdint>
#include <string_view>

namespace pinkv {

// NOLINTNEXTLINE(misc-use-internal-linkage)
uint64_t ComputeConstantChecksum(std::string_view bytes, uint64_t seed) asm(
    "__wrap__ZN5pinkv15ComputeChecksumESt17basic_string_viewIcSt11char_traitsIcEEm");

uint64_t ComputeConstantChecksum(std::string_view /*bytes*/, uint64_t /*seed*/) {
  // Not zero, so that unwritten blocks stay invalid.
  return 0x0123456789abcdef;
}

}  // namespace pinkv
