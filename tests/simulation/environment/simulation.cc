#include "simulation/environment/simulation.h"

// ComputeChecksum is a constant in the fuzzers.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdlib>

namespace pinkv {
namespace {

uint64_t GetSeedOffset() {
  const char* offset = std::getenv("PINKV_SCENARIO_SEED");
  return offset == nullptr ? 0 : std::stoull(offset);
}

}  // namespace

Simulation::Simulation(uint64_t seed)
    : seed_(seed + GetSeedOffset()), random_(seed_), network_(clock_, GetGenerator("network")) {}

SimulatedMachine& Simulation::AddMachine(std::string host) {
  return machines_.emplace_back(*this, std::move(host));
}

SeededRandom& Simulation::GetGenerator(const std::string& component) {
  const uint64_t seed = XXH3_64bits_withSeed(component.data(), component.size(), seed_);
  return generators_.try_emplace(component, seed).first->second;
}

bool Simulation::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  PINKV_CHECK(!is_running_, "a task or an event must not run the simulation");
  is_running_ = true;
  const MonotonicTime deadline = clock_.now() + timeout;
  bool is_satisfied = condition();
  while (!is_satisfied && clock_.RunNextEvent(deadline)) is_satisfied = condition();
  is_running_ = false;
  return is_satisfied || condition();
}

void Simulation::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

void Simulation::RecordProbe(SimulatedMachine& machine, std::string_view name) {
  auto entry = probe_counts_.find(name);
  if (entry == probe_counts_.end()) entry = probe_counts_.emplace(name, 0).first;
  ++entry->second;
  if (probe_observer_) probe_observer_(machine, name);
}

}  // namespace pinkv
