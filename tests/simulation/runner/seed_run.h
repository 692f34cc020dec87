// Runs one seed in this process.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace pinkv {

using NamedCounts = std::map<std::string, uint64_t>;

struct SeedReport {
  uint64_t trace_hash = 0;
  NamedCounts totals;
  NamedCounts reached_probes;
  NamedCounts faulted_probes;  // A fault began right after the probe.

  // Sums the counts and the hashes, so the order of the calls does not matter.
  void Add(const SeedReport& other);
};

// Aborts the process if a check fails.
SeedReport RunSeed(uint64_t seed);

}  // namespace pinkv
