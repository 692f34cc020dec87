// After `pinkv recover-shard`, a source does not know how far an unfinished migration had come. Its
// target may own the slots without having published them, so the source must not serve them yet.
//
// The source logs a handoff that no claim can confirm, and reverts it once the target's primary has
// said that it holds none of the slots that the routes still give to the source.
//
// After `pinkv recover-etcd` the target is unknown, and the handoff names the source itself. It is
// reverted once every shard that has a voter has published its slots, or said that it has none.
#pragma once

#include <map>

#include "cluster/migration/ownership_log.h"

namespace pinkv {

// Raises the generations of `slots` above those of any lost handoff.
void AddGenerationGap(Ownership& ownership, const SlotSet& slots);
// Whether AddGenerationGap alone, without a handoff, has turned `earlier` into `current`.
bool IsGenerationGap(uint64_t earlier, uint64_t current);

class UncertainHandoffResolver {
 public:
  // Hands off before it returns, so before the first request is served.
  explicit UncertainHandoffResolver(OwnershipLog& log);

 private:
  Task<> Run();
  void HandOffSlots();
  Task<Status> ResolveHandoff(Handoff handoff);
  SlotSet FindUncheckedSlots(const UncertainHandoff& entry);
  Task<Status> EraseResolvedEntries();

  OwnershipLog& log_;
  CopyContext& context_;
  std::map<uint64_t, SlotSet> checked_slots_;  // By operation id. Two entries may overlap.
  TaskScope scope_;
};

}  // namespace pinkv
