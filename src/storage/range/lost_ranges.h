// The key intervals that no copy could read. See docs/formats/range-run.md.
//
// The runs hold one filler entry for each lost member, so that counts and the ranks outside the
// interval stay exact. Its other entries are current, but only a lookup by field can use them.
// A reserved collection of each slot lists the intervals, so merges, syncs, migrations and backups
// carry them like any other data.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "storage/log/repair_source.h"
#include "storage/range/run.h"

namespace pinkv::range {

// Each key is an encoded MemberInterval, and its value the encoded member count.
inline constexpr CollectionId kLostRangeCollection{UINT64_MAX};

// A sorted set's field entry has a score as its value. This one stands in where no query sees it.
inline constexpr std::string_view kHiddenValue("\0\0\0\0\0\0\0\0", sizeof(double));

struct LostInterval : MemberInterval {
  bool IsFillerKey(std::string_view key) const;

  uint64_t member_count = 0;  // Of the lost members. 0 in a marker of version 0.4 or older.
};

// Whether `key` could be a filler of some interval. So could a real key of an opaque key space.
bool HasFillerSuffix(std::string_view key);

Error MakeLossError(SlotId slot);

class LostRanges {
 public:
  static Task<Result<LostRanges>> Load(StorageContext& context, std::span<const RunRef> runs);
  // `markers` has the entries of kLostRangeCollection.
  static Result<LostRanges> Decode(const std::map<std::string, std::string>& markers);
  std::map<std::string, std::string> EncodeMarkers() const;

  // Disjoint, and in key order.
  std::span<const LostInterval> Find(const KeySpace& space) const {
    const auto entry = intervals_.find(space);
    return entry == intervals_.end() ? std::span<const LostInterval>() : entry->second;
  }
  bool HasSlot(SlotId slot) const;
  bool HasCollection(CollectionKey collection) const;
  std::vector<LostInterval> List() const;
  // Changes whenever intervals are added or removed.
  uint64_t version() const { return version_; }

  // Fails with kDataLoss if `key` is in an interval.
  Status CheckKey(const KeySpace& space, std::string_view key) const {
    for (const MemberInterval& lost : Find(space)) {
      if (lost.Contains(key)) return std::unexpected(MakeLossError(lost.slot));
    }
    return {};
  }
  // Whether a removal of `key` must outlive its insertion. See Entry::marks_absence.
  bool NeedsRemoval(const KeySpace& space, std::string_view key) const {
    return !intervals_.empty() && HasValues(space.space_id) && !CheckKey(space, key);
  }
  // Shortens `interval` until it is inside one lost interval, which it returns, or outside all.
  std::optional<LostInterval> LimitToUniformPrefix(MemberInterval& interval) const;

  // `interval` is above the present ones of its key space.
  void Add(LostInterval interval);
  // Replaces the intervals of `slots` by those of `other`.
  void ReplaceSlots(const SlotSet& slots, const LostRanges& other);

 private:
  std::map<KeySpace, std::vector<LostInterval>> intervals_;
  uint64_t version_ = 0;
};

// Writes the fillers and markers of `losses`, which are in key order, as a run. Their lost members
// have not changed after `last_change`. May extend an interval, so that it contains its fillers.
Task<Result<RunRef>> WriteLosses(StorageContext& context, BlockCache& cache,
                                 std::span<LostInterval> losses, ChangePosition last_change = {});

}  // namespace pinkv::range
