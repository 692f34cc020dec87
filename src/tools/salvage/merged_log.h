// The intact batches of several copies, joined by address and checksum into the shard's newest log.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "storage/log/record.h"
#include "storage/store/shard_change.h"
#include "tools/salvage/source_copy.h"

namespace pinkv::salvage {

struct LoggedRecord {
  LogAddress address;  // Of its batch.
  Record record;
};

// How one copy's files and the merged log yield the final state of a slot.
struct SlotHistory {
  SlotId slot;
  std::vector<const SourceFile*> files;  // Oldest first.
  std::span<const LoggedRecord> records;
  // Changes may be missing before this element of `records`.
  std::optional<size_t> gap_index;
};

class MergedLog {
 public:
  // `sources` are ordered from the newest checkpoint to the oldest, and the first one has one.
  // Reports the gaps after that checkpoint as losses, and an end that no source can read.
  Task<Status> Load(std::span<const SourceCopy> sources, SalvageReport& report);

  // The newest checkpoint's metadata, updated to the end of the log.
  const CheckpointMetadata& metadata() const { return metadata_; }
  // True if a source had, or may have had, writes after the end. They may have changed any key.
  bool has_lost_tail() const { return has_lost_tail_; }
  // Requires source.has_checkpoint().
  SlotHistory GetHistory(const SourceCopy& source, SlotId slot) const;

 private:
  struct LoggedChange {
    LogAddress address;
    ShardChange change;
  };

  // Oldest first. It omits the tails that a later epoch has abandoned.
  std::vector<Batch> SelectBatches(const LogPosition& cut) const;
  Status AddBatch(const Batch& batch, bool is_after_cut);

  std::map<LogPosition, std::string> batches_;  // By their end.
  CheckpointMetadata metadata_;
  std::map<SlotId, std::vector<LoggedRecord>> records_;
  std::vector<LoggedChange> changes_;
  // The log is contiguous from here to the newest checkpoint's cut.
  LogAddress contiguous_from_;
  std::set<uint64_t> boundary_checksums_;
  LogAddress last_gap_end_;  // Of the gaps after that cut.
  bool has_lost_tail_ = false;
};

}  // namespace pinkv::salvage
