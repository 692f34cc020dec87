// A local copy of some slots of an archive, whose keys it reports as changes.
//
// Nothing expires in it, so it has the keys whose deletion the log does not have yet.
#pragma once

#include <memory>

#include "streaming/archive/scratch_store.h"
#include "streaming/changes/change.h"
#include "streaming/changes/log_event.h"

namespace pinkv::changes {

// One method runs at a time. It needs disk space for its slots, and memory for their indexes.
class SlotMirror {
 public:
  // On a node, pass its `node_space`. See ScratchStore::Open.
  static Task<Result<std::unique_ptr<SlotMirror>>> Open(
      archive::Archive& archive, BackgroundScheduler& scheduler, archive::ScratchOptions options,
      uint64_t segment_size_bytes = StoreOptions{}.segment_size_bytes,
      DiskSpaceManager* node_space = nullptr);

  // Gives plan.slots their state at plan.time. Fails with kDataLoss if some are lost slots then.
  Task<Status> LoadSlots(archive::RestorePlan plan);
  // Applies the records and the flush of an event. Call it within scratch().RunUntilFailure.
  Task<Status> ApplyEvent(const LogEvent& event);
  archive::ScratchStore& scratch() { return *scratch_; }
  // Those that follow a `pinkv import` in the archive's cluster.
  const SlotSet& importing_slots() const { return importing_slots_; }

  // Both report a key as a kSet, or as a kCreate with its fill, and fail with kDataLoss at a lost
  // key. A stream gets a temporary entry for each pending entry that lacks one.
  // The scan has `concurrency` ranges of slots, whose changes alternate.
  Task<Status> ScanSlots(SlotSet slots, ChangeSink& sink, size_t concurrency = 1);
  // Reports an absent key as a kDelete.
  Task<Status> ReadKey(std::string name, ChangeSink& sink);

 private:
  SlotMirror(archive::Archive& archive, std::unique_ptr<archive::ScratchStore> scratch)
      : archive_(archive), scratch_(std::move(scratch)) {}

  Task<Status> ScanPart(SlotSet slots, ChangeSink& sink);

  archive::Archive& archive_;
  std::unique_ptr<archive::ScratchStore> scratch_;
  SlotSet importing_slots_;
  std::string selected_records_;
};

}  // namespace pinkv::changes
