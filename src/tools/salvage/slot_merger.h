// Takes each key and member of a slot from the first copy that has its final state intact, and
// writes new value segments and range runs.
//
// Invariant: unless guesses are requested, each key of a merged slot is written with its final
// state or as a loss marker, or the slot is reported as lost.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "storage/keys/segment_sorter.h"
#include "storage/range/range_index.h"
#include "tools/salvage/slot_keys.h"
#include "tools/salvage/slot_members.h"

namespace pinkv::salvage {

// What becomes of data that is readable, but may be outdated or incomplete.
enum class GuessPolicy { kWriteLossMarker, kWriteGuess };

class SlotMerger {
 public:
  // `sources` have checkpoints, and the newest one is first. The arguments outlive the merger.
  SlotMerger(std::span<const SourceCopy> sources, const MergedLog& log, GuessPolicy guess_policy,
             StorageContext& output, RangeIndex& ranges, SalvageReport& report);

  Task<Status> MergeSlot(SlotId slot);
  // Returns the value segments, and completes the report.
  Task<Result<FileSet>> Finish();

 private:
  // What the sources tell about one key.
  struct KeyState {
    // Of the final version if a source has that, and otherwise of a guess. Absent if the key is.
    std::optional<IndexEntry> entry;
    bool is_entry_final = false;
    std::optional<std::string> name;
    std::string encoded_record;  // Empty if none is readable.
    bool is_record_proven = false;
    size_t source_index = 0;  // Its members come from the sources from this one on.
  };

  // The members of one key space that have been read.
  struct MemberSummary {
    std::optional<KeyInterval> incomplete_interval;  // Contains every member that is not final.
    uint64_t member_count = 0;
    uint64_t final_member_count = 0;
    // For a paged string, from the versions that nothing unreadable may have changed.
    std::optional<uint64_t> string_size;
    uint64_t final_page_bytes = 0;
  };

  // The versions of one interval. Those from fallback_index on have the fewest gaps.
  struct IntervalVersions {
    std::vector<MemberVersions> sources;
    size_t fallback_index = 0;
    bool is_complete = false;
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

  // Returns false if no source has the key's final version.
  Task<bool> ReadFinalVersion(KeyDigest digest, KeyState& key);
  Task<> ReadEarlierVersion(KeyDigest digest, KeyState& key);
  Task<Status> MergeKey(KeyDigest digest);
  // Returns false if the key must become a loss marker without members.
  Task<bool> MergeCollection(const KeyState& key, const KeyInfo& info);
  // Nullopt unless a source's indexes and log tell how many members `summary` lacks.
  Task<std::optional<uint64_t>> CountLostMembers(const KeyState& key, CollectionSpace space,
                                                 const MemberSummary& summary);
  Task<MemberSummary> MergeKeySpace(const TypeDescriptor& type, CollectionSpace space,
                                    size_t first_source_index);
  Task<IntervalVersions> ReadInterval(CollectionSpace space, size_t first_source_index,
                                      const KeyInterval& interval);
  // Appends one element to versions.sources for each source that it reads.
  Task<> ReadFromEachSource(CollectionSpace space, size_t first_source_index,
                            const KeyInterval& interval, ChunkPolicy policy,
                            IntervalVersions& versions);
  Task<> WriteMembers(const TypeDescriptor& type, CollectionSpace space,
                      const IntervalVersions& versions, MemberSummary& summary);
  // Also writes its key of a secondary index. Returns false, without an effect, if it is malformed.
  bool WriteEntry(const TypeDescriptor& type, CollectionSpace space, std::string_view key,
                  std::string_view value);
  void WriteLossMarker(const KeyState& key, KeyInfo info);
  void ReportLoss(const KeyState& key, std::string_view loss);

  const MergedLog& log_;
  const bool writes_guesses_;
  StorageContext& output_;
  RangeIndex& ranges_;
  SalvageReport& report_;
  SegmentSorter sorter_;
  std::deque<Source> sources_;
  bool has_unsalted_runs_ = false;
  SlotId slot_;
  std::set<CollectionId> written_collections_;  // Of `slot_`.
  // While it guesses a hash with field deadlines: the hashes of the fields' keys.
  std::optional<absl::flat_hash_set<size_t>> guessed_fields_;
  std::vector<range::LostInterval> lost_intervals_;
  bool has_marker_ = false;  // In `slot_`.
  bool has_guess_ = false;
  SlotSet uncertain_slots_;  // No source has their whole index.
};

}  // namespace pinkv::salvage
