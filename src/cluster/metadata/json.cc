#include "cluster/metadata/json.h"

#include <stdexcept>
#include <utility>
#include <vector>
#include "base/slot_ranges.h"

namespace pinkv {

void to_json(Json& output, const SlotSet& slots) {
  output = Json::array();
  for (const auto [first, last] : slots.ranges()) output.push_back({first, last});
}

void from_json(const Json& input, SlotSet& slots) {
  std::vector<SlotRange> ranges;
  for (const auto& [first, last] : input.get<std::vector<std::pair<int64_t, int64_t>>>()) {
    if (first < 0 || last < first || last >= kSlotCount) {
      throw std::out_of_range(fmt::format("invalid slot range {}-{}", first, last));
    }
    ranges.push_back({{static_cast<uint16_t>(first)}, {static_cast<uint16_t>(last)}});
  }
  slots = UniteSlotRanges(ranges);
}

std::string FormatJson(const Json& json, int indent) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

std::string FormatVersionedJson(Json object, int format_version) {
  object["version"] = format_version;
  return FormatJson(object);
}

}  // namespace pinkv
