#include "server/commands/rdb_stream_node.h"

#include <bit>
#include <utility>

#include "server/commands/errors.h"
#include "server/commands/rdb_encoding.h"
#include "server/commands/rdb_stream.h"
#include "server/resp/numbers.h"

namespace pinkv {

StreamId ReadRawStreamId(ByteReader& reader) {
  return {std::byteswap(reader.ReadFixed<uint64_t>()), std::byteswap(reader.ReadFixed<uint64_t>())};
}

StreamId ReadRdbStreamId(ByteReader& reader) {
  return {ReadRdbLength(reader), ReadRdbLength(reader)};
}

Result<RdbStreamNode> RdbStreamNode::Read(ByteReader& reader, std::string& storage,
                                          PayloadMemory& memory) {
  ASSIGN_OR_RETURN(const std::string_view key, ReadRdbString(reader, storage, memory));
  if (key.size() != kRawStreamIdBytes) return MakeUserError(kBadPayloadError);
  ByteReader key_reader(key);
  const StreamId base_id = ReadRawStreamId(key_reader);
  ASSIGN_OR_RETURN(const std::string_view listpack, ReadRdbString(reader, storage, memory));
  return RdbStreamNode(base_id, listpack);
}

RdbStreamNode::RdbStreamNode(StreamId base_id, std::string_view listpack)
    : base_id_(base_id),
      elements_(CompactEncoding::kListpack, listpack),
      live_count_(ReadInteger()),
      deleted_count_(ReadInteger()),
      unread_name_count_(ReadInteger()),
      name_count_(unread_name_count_) {}

bool RdbStreamNode::ReadSharedName() {
  if (unread_name_count_ == 0 || !is_valid_) return false;
  --unread_name_count_;
  AppendLengthPrefixed(names_, ReadString());
  return true;
}

std::optional<RdbStreamNode::Entry> RdbStreamNode::BeginEntry() {
  // A zero ends the names. An entry ends with its number of elements, for backward iteration.
  const uint64_t terminator = ReadInteger();
  if (!std::exchange(has_begun_entry_, true) && terminator != 0) is_valid_ = false;
  if (live_count_ == 0 && deleted_count_ == 0) {
    if (elements_.ReadElement(element_storage_) || !elements_.ok()) is_valid_ = false;
    return std::nullopt;
  }
  const uint64_t flags = ReadInteger();
  Entry entry{.id = {base_id_.millis + ReadInteger(), base_id_.sequence + ReadInteger()},
              .is_deleted = (flags & kDeletedEntryFlag) != 0};
  name_offset_ = (flags & kSameFieldsFlag) != 0 ? std::optional<size_t>(0) : std::nullopt;
  entry.field_count = name_offset_ ? name_count_ : ReadInteger();
  if (entry.field_count == 0 || (entry.is_deleted ? deleted_count_ : live_count_)-- == 0) {
    is_valid_ = false;
  }
  return is_valid_ ? std::optional(entry) : std::nullopt;
}

std::string_view RdbStreamNode::ReadFieldName() {
  if (!name_offset_) return ReadString();
  ByteReader reader(std::string_view(names_).substr(*name_offset_));
  const std::string_view name = ReadMemberPart(reader);
  name_offset_ = names_.size() - reader.remaining().size();
  return name;
}

std::string_view RdbStreamNode::ReadString() {
  const std::optional<std::string_view> element = elements_.ReadElement(element_storage_);
  is_valid_ &= element.has_value();
  return element.value_or("");
}

uint64_t RdbStreamNode::ReadInteger() {
  const std::optional<int64_t> value = ParseInteger(ReadString());
  is_valid_ &= value.has_value();
  return value.value_or(0);
}

}  // namespace pinkv
