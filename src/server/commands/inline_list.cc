#include "server/commands/inline_list.h"

#include <boost/container/static_vector.hpp>

#include <cstring>

namespace pinkv {

Status InlineList::Load(std::string_view encoded) {
  RETURN_IF_ERROR(CheckInlineHeader(ValueType::kList, encoded));
  size_bytes_ = encoded.copy(bytes_.data(), encoded.size());
  return {};
}

void InlineList::Scan(RankRange range, Direction direction, ElementVisitor visit) const {
  ByteReader reader(encoded().substr(FindOffset(range.begin)));
  boost::container::static_vector<std::string_view, kMaxInlineMembers> stack;
  for (uint64_t rank = range.begin; rank < range.end; ++rank) {
    const std::string_view element = ReadMemberPart(reader);
    if (direction == Direction::kDescending) {
      stack.push_back(element);
    } else if (!visit(element)) {
      return;
    }
  }
  while (!stack.empty() && visit(stack.back())) stack.pop_back();
}

bool InlineList::Insert(size_t rank, std::string_view element) {
  const CollectionMember member{.name = element};
  const size_t added_bytes = GetEncodedSize(ValueType::kList, member);
  if (element_count() == kMaxInlineMembers || added_bytes > kMaxInlineBytes - size_bytes_) {
    return false;
  }
  const size_t offset = FindOffset(rank);
  std::memmove(bytes_.data() + offset + added_bytes, bytes_.data() + offset, size_bytes_ - offset);
  EncodeMember(ValueType::kList, member, bytes_.data() + offset);
  size_bytes_ += added_bytes;
  bytes_[kInlineCountOffset] = static_cast<char>(element_count() + 1);
  return true;
}

void InlineList::Remove(RankRange range) {
  const size_t begin = FindOffset(range.begin);
  const size_t end = range.end == element_count() ? size_bytes_ : SkipElements(begin, range.size());
  std::memmove(bytes_.data() + begin, bytes_.data() + end, size_bytes_ - end);
  size_bytes_ -= end - begin;
  bytes_[kInlineCountOffset] = static_cast<char>(element_count() - range.size());
}

void InlineList::Clear() {
  bytes_[0] = kPlainInlineVersion;
  bytes_[kInlineCountOffset] = 0;
  size_bytes_ = kInlineHeaderBytes;
}

size_t InlineList::SkipElements(size_t offset, size_t count) const {
  ByteReader reader(encoded().substr(offset));
  for (; count > 0; --count) ReadMemberPart(reader);
  return size_bytes_ - reader.remaining().size();
}

}  // namespace pinkv
