#include "server/commands/member.h"

namespace pinkv {
namespace {

bool HasPayload(ValueType type) {
  return type == ValueType::kHash || type == ValueType::kSortedSet;
}

// The hash value, or the score without its low-order zero bytes. Points into `member`.
std::string_view GetPayload(ValueType type, const CollectionMember& member) {
  if (type == ValueType::kHash) return member.value;
  const std::string_view bytes(reinterpret_cast<const char*>(&member.score), sizeof(double));
  return bytes.substr(std::countr_zero(std::bit_cast<uint64_t>(member.score)) / 8);
}

size_t GetLengthPrefixedSize(std::string_view bytes) {
  return (std::bit_width(bytes.size() | 1) + 6) / 7 + bytes.size();
}

char* WriteLengthPrefixed(char* output, std::string_view bytes) {
  size_t length = bytes.size();
  for (; length >= 0x80; length >>= 7) *output++ = static_cast<char>(length | 0x80);
  *output++ = static_cast<char>(length);
  return output + bytes.copy(output, bytes.size());
}

}  // namespace

size_t GetEncodedSize(ValueType type, const CollectionMember& member) {
  return GetLengthPrefixedSize(member.name) +
         (HasPayload(type) ? GetLengthPrefixedSize(GetPayload(type, member)) : 0);
}

void EncodeMember(ValueType type, const CollectionMember& member, char* output) {
  output = WriteLengthPrefixed(output, member.name);
  if (HasPayload(type)) WriteLengthPrefixed(output, GetPayload(type, member));
}

}  // namespace pinkv
