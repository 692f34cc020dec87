#include "server/commands/inline_collection.h"

#include <algorithm>
#include <cstring>
#include <string>

#include "base/check.h"

namespace pinkv {
namespace {

// Names in one collection tend to share their length and prefix, so the last byte goes first.
bool AreNamesEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() &&
         (left.empty() || (left.back() == right.back() && left == right));
}

}  // namespace

Status CheckInlineHeader(ValueType type, std::string_view encoded) {
  if (!encoded.empty() && encoded.front() != kPlainInlineVersion &&
      (encoded.front() != kExpiryInlineVersion || type != ValueType::kHash)) {
    return MakeError(ErrorCode::kUnsupportedVersion, "inline collection has format version {}",
                     static_cast<uint8_t>(encoded.front()));
  }
  if (encoded.size() <= kInlineHeaderBytes || encoded.size() > kMaxInlineBytes ||
      static_cast<uint8_t>(encoded[kInlineCountOffset]) > kMaxInlineMembers) {
    return MakeError(ErrorCode::kInternal,
                     "inline collection of {} bytes has an invalid size or member count",
                     encoded.size());
  }
  return {};
}

Status InlineCollection::Load(std::string_view encoded) {
  RETURN_IF_ERROR(CheckInlineHeader(type_, encoded));
  size_ = encoded.copy(bytes_.data(), encoded.size());
  match_offset_ = kInlineHeaderBytes;
  return {};
}

std::optional<CollectionMember> InlineCollection::Find(std::string_view name) {
  if (!SearchRange(name, match_offset_, size_) &&
      !SearchRange(name, kInlineHeaderBytes, match_offset_)) {
    return std::nullopt;
  }
  ByteReader reader = ReadFrom(match_offset_);
  CollectionMember member = ReadMember(type_, reader);
  if (has_expiry_prefixes()) [[unlikely]] {
    SplitExpiryPrefix(member);
  }
  return member;
}

DeadlineBounds InlineCollection::ComputeDeadlineBounds() const {
  DeadlineBounds bounds;
  bool has_permanent_field = false;
  Scan([&](const CollectionMember& member) {
    const UnixMillis deadline = GetDeadline(member.expiry);
    if (deadline == kNoExpiry) {
      has_permanent_field = true;
    } else {
      bounds = {bounds.empty() ? deadline : std::min(bounds.earliest, deadline),
                std::max(bounds.latest, deadline)};
    }
    return true;
  });
  if (has_permanent_field) bounds.latest = kNoExpiry;
  return bounds;
}

bool InlineCollection::Write(const CollectionMember& member, bool exists) {
  if (exists) {
    Remove(member.name);
  } else {
    match_offset_ = size_;
  }
  if (member.expiry == kNoExpiry && !has_expiry_prefixes()) [[likely]] {
    return Insert(member);
  }
  return (has_expiry_prefixes() || AddExpiryPrefixes()) && InsertWithExpiryPrefix(member);
}

bool InlineCollection::AddExpiryPrefixes() {
  PINKV_CHECK(type_ == ValueType::kHash, "only the fields of a hash can expire");
  InlineCollection converted(type_);
  converted.bytes_[0] = kExpiryInlineVersion;
  size_t converted_match_offset = kInlineHeaderBytes;
  for (ByteReader reader = ReadFrom(kInlineHeaderBytes); !reader.empty();) {
    converted.match_offset_ = converted.size_;
    if (!converted.InsertWithExpiryPrefix(ReadMember(type_, reader))) return false;
    if (GetOffset(reader) == match_offset_) converted_match_offset = converted.size_;
  }
  size_ = converted.encoded().copy(bytes_.data(), converted.size_);
  match_offset_ = converted_match_offset;
  return true;
}

bool InlineCollection::InsertWithExpiryPrefix(CollectionMember member) {
  if (member.value.size() > kMaxInlineBytes) return false;
  std::string prefixed_value;
  AppendVarint(prefixed_value, static_cast<uint64_t>(member.expiry));
  member.value = prefixed_value.append(member.value);
  return Insert(member);
}

bool InlineCollection::Insert(const CollectionMember& member) {
  const size_t member_size = GetEncodedSize(type_, member);
  if (member_count() >= kMaxInlineMembers || size_ + member_size > kMaxInlineBytes) return false;
  if (type_ == ValueType::kSortedSet) match_offset_ = FindLowerBound(member).offset;
  char* position = bytes_.data() + match_offset_;
  std::memmove(position + member_size, position, size_ - match_offset_);
  EncodeMember(type_, member, position);
  size_ += member_size;
  ++bytes_[kInlineCountOffset];
  return true;
}

void InlineCollection::Remove(std::string_view name) {
  PINKV_CHECK(Find(name).has_value());
  ByteReader reader = ReadFrom(match_offset_);
  ReadMember(type_, reader);
  const std::string_view tail = encoded().substr(GetOffset(reader));
  std::memmove(bytes_.data() + match_offset_, tail.data(), tail.size());
  size_ = match_offset_ + tail.size();
  --bytes_[kInlineCountOffset];
}

void InlineCollection::Clear() {
  bytes_[0] = kPlainInlineVersion;
  bytes_[kInlineCountOffset] = 0;
  size_ = match_offset_ = kInlineHeaderBytes;
}

InlineCollection::Position InlineCollection::FindLowerBound(const CollectionMember& bound) const {
  Position position;
  ByteReader reader = ReadFrom(kInlineHeaderBytes);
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
