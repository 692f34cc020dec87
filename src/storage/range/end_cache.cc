#include "storage/range/end_cache.h"

#include <utility>

namespace pinkv::range {
namespace {

constexpr size_t kLineCount = 1024;
constexpr size_t kMaxBoundBytes = 64;

// Collection ids are random.
size_t GetLineIndex(const KeySpace& space) {
  return (space.collection.id.value + std::to_underlying(space.space_id)) % kLineCount;
}

void SetBound(std::optional<EndCache::Bound>& bound, std::string_view key) {
  if (key.size() > kMaxBoundBytes) return bound.reset();
  if (!bound) bound = EndCache::Bound{};
  bound->key = key;
  bound->is_live = true;
}

}  // namespace

const EndCache::Bound* EndCache::Find(const KeySpace& space, Direction direction) const {
  if (lines_.empty()) return nullptr;
  const Line& line = lines_[GetLineIndex(space)];
  const std::optional<Bound>& bound = line.bounds[std::to_underlying(direction)];
  return line.space == space && bound ? &*bound : nullptr;
}

void EndCache::Add(const KeySpace& space, Direction direction, std::string_view key) {
  lines_.resize(kLineCount);
  Line& line = lines_[GetLineIndex(space)];
  if (line.space != space) line = {.space = space};
  SetBound(line.bounds[std::to_underlying(direction)], key);
}

void EndCache::Write(const MemberRecord& record) {
  ++version_;
  if (lines_.empty()) return;
  const KeySpace space{{record.slot, record.collection}, record.space};
  Line& line = lines_[GetLineIndex(space)];
  if (line.space != space) return;
  for (const Direction direction : {Direction::kAscending, Direction::kDescending}) {
    std::optional<Bound>& bound = line.bounds[std::to_underlying(direction)];
    if (!bound) continue;
    const std::strong_ordering order = record.key <=> bound->key;
    if (order == 0) {
      bound->is_live = record.value.has_value();
    } else if (record.value && (order < 0) == (direction == Direction::kAscending)) {
      SetBound(bound, record.key);
    }
  }
}

void EndCache::Erase(CollectionKey collection) {
  ++version_;
  if (lines_.empty()) return;
  for (uint8_t number = std::to_underlying(kFirstOpaqueKeySpace); number < kKeySpaceCount;
       ++number) {
    Line& line = lines_[GetLineIndex({collection, KeySpaceId{number}})];
    if (line.space.collection == collection) line = {};
  }
}

void EndCache::Clear() {
  ++version_;
  lines_.clear();
}

}  // namespace pinkv::range
