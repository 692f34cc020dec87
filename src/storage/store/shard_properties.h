// Small replicated state of a whole shard, whose values the store does not interpret. ShardChanges
// update it and every manifest contains it, so all copies agree on it at each log address. A
// migration or a restore does not adopt its source's properties. Requires format level 5.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/log/batch.h"

namespace pinkv {

// The numbers are stored. See docs/formats/level-5.md.
enum class ShardPropertyKind : uint32_t {
  kMembership = 0,
  kLogCursor = 1,         // See cluster/subscription/log_cursor.h.
  kHandoffPositions = 2,  // See cluster/migration/ownership_repair.h.
};

struct PropertyKey {
  ShardPropertyKind kind{};
  std::string name;  // Empty if a shard has one property of this kind.

  auto operator<=>(const PropertyKey&) const = default;
};

struct PropertyUpdate {
  PropertyKey key;
  std::optional<std::string> value;  // nullopt erases the property.
};

struct LoggedProperty {
  std::string value;
  // The end of the batch that set the value, or the applied position if that is later.
  LogPosition end;
};

struct ShardProperties {
  std::map<PropertyKey, std::string> values;

  bool operator==(const ShardProperties&) const = default;
  // Null if the property is absent.
  const std::string* Find(ShardPropertyKind kind, std::string_view name = {}) const;
  // Names and values, in the order of the names. They are valid until the next Apply.
  std::vector<std::pair<std::string_view, std::string_view>> List(ShardPropertyKind kind) const;
  void Apply(std::span<const PropertyUpdate> updates);
  // Nullopt without a property, which the formats before level 5 imply.
  std::optional<ShardProperties> ToOptional() const;
};

}  // namespace pinkv
