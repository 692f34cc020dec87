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

// Each field is an encoded MemberInterval.
inline constexpr CollectionId kLostRangeCollection{UINT64_MAX};

class LostRanges {
 public:
  static Task<Result<LostRanges>> Load(StorageContext& context, std::span<const RunRef> runs);

  // Disjoint, and in key order.
  std::span<const MemberInterval> Find(const KeySpace& space) const {
    const auto entry = intervals_.find(space);
    return entry == intervals_.end() ? std::span<const MemberInterval>() : entry->second;
  }
  bool HasSlot(SlotId slot) const;
  bool HasCollection(CollectionKey collection) const;
  std::vector<MemberInterval> List() const;
  // Changes whenever intervals are added or removed.
  uint64_t version() const { return version_; }

  // Fails with kDataLoss if `key` is in an interval.
  Status CheckKey(const KeySpace& space, std::string_view key) const {
    for (const MemberInterval& lost : Find(space)) {
      if (lost.Contains(key)) return MakeLossError(lost.slot);
    }
    return {};
  }
  // Shortens `interval` to its readable prefix. If it has none, shortens it to its lost prefix and
  // returns kDataLoss.
  Status LimitToReadablePrefix(MemberInterval& interval) const;

  // `interval` is above the present ones of its key space.
  void Add(MemberInterval interval);
  // Replaces the intervals of `slots` by those of `other`.
  void ReplaceSlots(const SlotSet& slots, const LostRanges& other);

 private:
  static std::unexpected<Error> MakeLossError(SlotId slot);

  std::map<KeySpace, std::vector<MemberInterval>> intervals_;
  uint64_t version_ = 0;
};

}  // namespace pinkv::range
