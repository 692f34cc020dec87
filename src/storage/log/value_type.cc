#include "storage/log/value_type.h"

#include <iterator>

namespace pinkv {
namespace {

using enum KeySpaceId;

constexpr uint16_t MakeMask(auto... spaces) { return (... | (1U << std::to_underlying(spaces))); }

static_assert(kKeySpaceCount == 16);
constexpr auto kOpaqueSpaces = static_cast<uint16_t>(~(MakeMask(kFirstOpaqueKeySpace) - 1));

constexpr TypeDescriptor kDescriptors[] = {
    {"string", MakeMask(kByField)},
    {"hash", MakeMask(kByField, kFieldDeadlines, kByDeadline)},
    {"set", MakeMask(kByField)},
    {"zset", MakeMask(kByField, kByScore)},
    {"list", MakeMask(kFirstOpaqueKeySpace)},
    {"stream", kOpaqueSpaces},
};
static_assert(std::size(kDescriptors) == std::to_underlying(ValueType::kStream) + 1);

constexpr TypeDescriptor kUncertainDescriptor{"uncertain"};
constexpr TypeDescriptor kUnknownType{"unknown", kOpaqueSpaces};

}  // namespace

std::span<const TypeDescriptor> ListTypeDescriptors() { return kDescriptors; }

const TypeDescriptor& GetTypeDescriptor(ValueType type) {
  if (type == kUncertainType) return kUncertainDescriptor;
  const size_t index = std::to_underlying(type);
  return index < std::size(kDescriptors) ? kDescriptors[index] : kUnknownType;
}

}  // namespace pinkv
