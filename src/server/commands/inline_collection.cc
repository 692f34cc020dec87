#include "server/commands/inline_collection.h"

#include <cstring>

#include "base/check.h"

namespace pinkv {
namespace {

constexpr char kFormatVersion = 1;

// Names in one collection tend to share their length and prefix, so the last byte goes first.
bool AreNamesEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() &&
         (left.empty() || (left.back() == right.back() && left == right));
}

}  // namespace

Status InlineCollection::Load(std::string_view encoded) {
  if (!encoded.empty() && encoded.front() != kFormatVersion) {
    return MakeError(ErrorCode::kUnsupportedVersion, "inline collection has format version {}",
                     static_cast<uint8_t>(encoded.front()));
  }
  if (encoded.size() <= kHeaderBytes || encoded.size() > kMaxInlineBytes ||
      static_cast<uint8_t>(encoded[kCountOffset]) > kMaxInlineMembers) {
    return MakeError(ErrorCode::kInternal,
                     "inline collection of {} bytes has an invalid size or member count",
                     encoded.size());
  }
  size_ = encoded.copy(bytes_.data(), encoded.size());
  match_offset_ = kHeaderBytes;
  return {};
}

std::optional<CollectionMember> InlineCollection::Find(std::string_view name) {
  if (!SearchRange(name, match_offset_, size_) && !SearchRange(name, kHeaderBytes, match_offset_)) {
    return std::nullopt;
  }
  ByteReader reader = ReadFrom(match_offset_);
  return ReadMember(type_, reader);
}

bool InlineCollection::Write(const CollectionMember& member, bool exists) {
  if (exists) Remove(member.name);
  const size_t member_size = GetEncodedSize(type_, member);
  if (member_count() >= kMaxInlineMembers || size_ + member_size > kMaxInlineBytes) return false;
  if (type_ == ValueType::kSortedSet) {
    match_offset_ = FindLowerBound(member).offset;
  } else if (!exists) {
    match_offset_ = size_;
  }
  char* position = bytes_.data() + match_offset_;
  std::memmove(position + member_size, position, size_ - match_offset_);
  EncodeMember(type_, member, position);
  size_ += member_size;
  ++bytes_[kCountOffset];
  return true;
}

void InlineCollection::Remove(std::string_view name) {
  PINKV_CHECK(Find(name).has_value());
  ByteReader reader = ReadFrom(match_offset_);
  ReadMember(type_, reader);
  const std::string_view tail = encoded().substr(GetOffset(reader));
  std::memmove(bytes_.data() + match_offset_, tail.data(), tail.size());
  size_ = match_offset_ + tail.size();
  --bytes_[kCountOffset];
}

void InlineCollection::Clear() {
  bytes_[0] = kFormatVersion;
  bytes_[kCountOffset] = 0;
  size_ = match_offset_ = kHeaderBytes;
}

InlineCollection::Position InlineCollection::FindLowerBound(const CollectionMember& bound) const {
  Position position;
  ByteReader reader = ReadFrom(kHeaderBytes);
  while (!reader.empty() && ScoreOrder()(ReadMember(ValueType::kSortedSet, reader), bound)) {
    position = {position.rank + 1, GetOffset(reader)};
  }
  return position;
}

bool InlineCollection::SearchRange(std::string_view name, size_t begin, size_t end) {
  ByteReader reader = ReadFrom(begin);
  for (size_t offset = begin; offset < end; offset = GetOffset(reader)) {
    if (AreNamesEqual(ReadMember(type_, reader).name, name)) {
      match_offset_ = offset;
      return true;
    }
  }
  return false;
}

}  // namespace pinkv
