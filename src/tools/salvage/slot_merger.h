// Takes each key and member of a slot from the first copy that has its final state intact, or else
// from the first that has any, and writes new value segments and range runs.
#pragma once

#include <deque>
#include <map>

#include "storage/keys/segment_sorter.h"
#include "storage/range/range_index.h"
#include "tools/salvage/slot_keys.h"
#include "tools/salvage/slot_members.h"

namespace pinkv::salvage {

class SlotMerger {
 public:
  // `sources` have checkpoints, and the newest one is first. The arguments outlive the merger.
  SlotMerger(std::span<const SourceCopy> sources, const MergedLog& log, StorageContext& output,
             RangeIndex& ranges, SalvageReport& report);

  Task<Status> MergeSlot(SlotId slot);
  // Returns the value segments, and completes the report.
  Task<Result<FileSet>> Finish();

 private:
  // The members of one key that have been written.
  struct MemberSummary {
    uint64_t member_count = 0;
    // For a paged string, from the versions that nothing unreadable may have changed.
    std::optional<uint64_t> string_size;
    uint64_t final_page_bytes = 0;
  };

  // A later source is loaded only if the earlier ones leave a question open.
  struct Source {
    const SourceCopy& copy;
    KeyReader keys;
    MemberReader members;
    std::optional<SlotId> key_slot;
    std::optional<SlotId> member_slot;
  };

  Task<KeyReader*> LoadKeys(size_t source_index);
  Task<MemberReader*> LoadMembers(size_t source_index);
  Task<Status> MergeKey(KeyDigest digest);
  // The members come from the sources from `first_source_index` on.
  Task<Status> WriteKey(PutRecord record, size_t first_source_index);
  // Returns false if members may be missing or outdated.
  Task<bool> MergeMembers(const PutRecord& record, size_t first_source_index,
                          const FieldInterval& interval, MemberSummary& summary);
  void WriteMember(const PutRecord& record, std::string_view key, std::string_view value);
  void ReportLoss(std::string_view key_description, std::string_view loss);

  const MergedLog& log_;
  StorageContext& output_;
  RangeIndex& ranges_;
  SalvageReport& report_;
  SegmentSorter sorter_;
  std::deque<Source> sources_;
  SlotId slot_;
  std::map<CollectionId, std::string> collection_keys_;  // Those written for `slot_`.
  SlotSet uncertain_slots_;                              // No source has their whole index.
};

}  // namespace pinkv::salvage
