#include "storage/range/score_derivation.h"

#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

// Bounds the memory of a page. Each page takes a read of the whole key space 0.
constexpr size_t kMaxDerivedPageBytes = 16 * kMiB;
constexpr size_t kPageEntryOverheadBytes = 128;

}  // namespace

bool IsDerivable(const MemberInterval& interval, const LostRanges& lost) {
  return interval.space_id == KeySpaceId::kByScore &&
         lost.Find({{interval.slot, interval.collection}, KeySpaceId::kByField}).empty();
}

Task<LayerPage> DeriveScorePage(PageReader& reader, std::span<const RunRef> runs,
                                MemberInterval interval) {
  const KeySpace field_space{{interval.slot, interval.collection}, KeySpaceId::kByField};
  const Slices slices = FindSlices(runs, field_space);
  LayerPage derived{.interval = std::move(interval)};
  size_t byte_count = 0;
  for (MemberInterval remaining = MakeWholeInterval(field_space);;) {
    LayerPage fields = co_await reader.Read(slices, remaining);
    if (fields.damage) co_return fields;
    for (const auto& [field, sum] : fields.entries) {
      if (sum.weight <= 0 || sum.value.size() != sizeof(double)) continue;
      const ScoreKey key(LoadFixed<double>(sum.value.data()), FieldKey::DecodeMember(field));
      if (key.view() < derived.interval.begin) ++derived.weight_before;
      if (!derived.interval.Contains(key.view())) continue;
      derived.entries.emplace(key.view(), LayerSum{.weight = 1});
      byte_count += kPageEntryOverheadBytes + key.view().size();
      while (byte_count > kMaxDerivedPageBytes && derived.entries.size() > 1) {
        derived.interval.end = derived.entries.extract(std::prev(derived.entries.end())).key();
        byte_count -= kPageEntryOverheadBytes + derived.interval.end->size();
      }
    }
    if (!fields.interval.end) co_return derived;
    remaining.begin = std::move(*fields.interval.end);
  }
}

}  // namespace pinkv::range
