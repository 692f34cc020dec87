#include "storage/store/shard_properties.h"

namespace pinkv {

const std::string* ShardProperties::Find(ShardPropertyKind kind, std::string_view name) const {
  const auto entry = values.find({kind, std::string(name)});
  return entry != values.end() ? &entry->second : nullptr;
}

std::vector<std::pair<std::string_view, std::string_view>> ShardProperties::List(
    ShardPropertyKind kind) const {
  std::vector<std::pair<std::string_view, std::string_view>> properties;
  for (auto entry = values.lower_bound({kind, {}});
       entry != values.end() && entry->first.kind == kind; ++entry) {
    properties.emplace_back(entry->first.name, entry->second);
  }
  return properties;
}

void ShardProperties::Apply(std::span<const PropertyUpdate> updates) {
  for (const PropertyUpdate& update : updates) {
    if (update.value) {
      values.insert_or_assign(update.key, *update.value);
    } else {
      values.erase(update.key);
    }
  }
}

std::optional<ShardProperties> ShardProperties::ToOptional() const {
  return values.empty() ? std::nullopt : std::optional(*this);
}

}  // namespace pinkv
