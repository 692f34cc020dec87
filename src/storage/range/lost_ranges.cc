#include "storage/range/lost_ranges.h"

#include <algorithm>

#include "base/serialization.h"
#include "storage/range/page_reader.h"
#include "storage/range/run_merger.h"

namespace pinkv::range {

std::unexpected<Error> LostRanges::MakeLossError(SlotId slot) {
  return MakeError(ErrorCode::kDataLoss,
                   "data loss: no copy can read a part of this key in slot {}; delete or replace "
                   "the key",
                   slot);
}

Task<Result<LostRanges>> LostRanges::Load(StorageContext& context, std::span<const RunRef> runs) {
  std::vector<RunRef> inputs;
  for (const RunRef& run : runs) {
    std::vector<SlotRunRef> parts = run->parts();
    std::erase_if(parts, [](const SlotRunRef& part) {
      return part->extents.back().collection != kLostRangeCollection;
    });
    if (!parts.empty()) inputs.push_back(std::make_shared<Run>(std::move(parts)));
  }
  LostRanges lost;
  if (inputs.empty()) co_return lost;

  RunMerger merger(context, WorkClass::kFlush, inputs,
                   [](CollectionKey collection) { return collection.id == kLostRangeCollection; });
  std::vector<std::string> fields;
  const auto add = [&](const KeySpace&, const Entry& entry) { fields.emplace_back(entry.key); };
  while (!merger.is_finished()) CO_RETURN_IF_ERROR(co_await merger.RunStep(kStepCost, add));
  for (const std::string& field : fields) {
    CO_ASSIGN_OR_RETURN(MemberInterval interval, Decode<MemberInterval>(field));
    lost.Add(std::move(interval));
  }
  for (auto& [space, intervals] : lost.intervals_) {
    std::ranges::sort(intervals, {}, &MemberInterval::begin);
  }
  co_return lost;
}

bool LostRanges::HasSlot(SlotId slot) const {
  const auto entry = intervals_.lower_bound({{slot, CollectionId{}}});
  return entry != intervals_.end() && entry->first.collection.slot == slot;
}

bool LostRanges::HasCollection(CollectionKey collection) const {
  const auto entry = intervals_.lower_bound({collection});
  return entry != intervals_.end() && entry->first.collection == collection;
}

std::vector<MemberInterval> LostRanges::List() const {
  std::vector<MemberInterval> all;
  for (const auto& [space, intervals] : intervals_) {
    all.insert(all.end(), intervals.begin(), intervals.end());
  }
  return all;
}

Status LostRanges::LimitToReadablePrefix(MemberInterval& interval) const {
  for (const MemberInterval& lost : Find(GetKeySpace(interval))) {
    if (lost.Contains(interval.begin)) {
      LimitInterval(interval, lost.end);
      return MakeLossError(lost.slot);
    }
    if (lost.begin > interval.begin) LimitInterval(interval, lost.begin);
  }
  return {};
}

void LostRanges::Add(MemberInterval interval) {
  ++version_;
  intervals_[GetKeySpace(interval)].push_back(std::move(interval));
}

void LostRanges::ReplaceSlots(const SlotSet& slots, const LostRanges& other) {
  const auto is_replaced = [&](const auto& entry) {
    return slots.Contains(entry.first.collection.slot);
  };
  version_ += std::erase_if(intervals_, is_replaced);
  for (const auto& entry : other.intervals_) {
    if (is_replaced(entry)) version_ += static_cast<uint64_t>(intervals_.insert(entry).second);
  }
}

}  // namespace pinkv::range
