#include "storage/range/secondary_index.h"

#include <cmath>

#include "base/check.h"

namespace pinkv::range {

std::optional<std::string> DeriveIndexKey(KeySpaceId index, std::string_view key,
                                          std::string_view value) {
  PINKV_CHECK(IsSecondaryIndex(index), "key space {} is not a secondary index",
              std::to_underlying(index));
  if (key.size() < FieldKey::kMinSize || value.size() != sizeof(uint64_t)) return std::nullopt;
  const std::string_view member = FieldKey::DecodeMember(key);
  if (index == KeySpaceId::kByDeadline) {
    return std::string(DeadlineKey(LoadFixed<UnixMillis>(value.begin()), member).view());
  }
  const auto score = LoadFixed<double>(value.begin());
  if (std::isnan(score)) return std::nullopt;
  return std::string(ScoreKey(score, member).view());
}

}  // namespace pinkv::range
