#include "server/commands/stream.h"

#include <algorithm>
#include <utility>

#include "server/commands/handler_support.h"
#include "server/commands/member.h"

namespace pinkv {
namespace {

constexpr std::string_view kMetadataKey = "m";

}  // namespace

Status CheckStreamEntrySize(uint64_t field_bytes) {
  if (field_bytes <= kMaxValueBytes) return {};
  return MakeError(ErrorCode::kLimitExceeded, "stream entry exceeds the limit of {} bytes",
                   kMaxValueBytes);
}

void WriteStreamEntry(ReplyWriter& reply, const StreamEntry& entry) {
  reply.WriteEncoded("*2\r\n");
  WriteStreamId(reply, entry.id);
  ByteReader reader(entry.fields);
  reply.WriteArrayHeader(reader.ReadVarint());
  while (!reader.empty()) reply.WriteBulkString(ReadMemberPart(reader));
}

Task<Result<size_t>> CountLeadingStreamIds(CommandContext& context, Arguments arguments) {
  size_t count = 0;
  while (count < arguments.size() && ParseStreamId(arguments[count])) {
    if (++count % kScannedEntriesPerIteration == 0) CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return count;
}

Task<Status> CheckStreamIds(CommandContext& context, Arguments arguments) {
  CO_ASSIGN_OR_RETURN(const size_t count, co_await CountLeadingStreamIds(context, arguments));
  if (count < arguments.size()) CO_RETURN_IF_ERROR(ParseStreamId(arguments[count]));
  co_return {};
}

Status Stream::Open() {
  ASSIGN_OR_RETURN(const auto info, FindKey(transaction_, key_, ValueType::kStream));
  if (!info) return {};
  // Only the loss marker of a salvage has no collection.
  if (info->collection == CollectionId{}) [[unlikely]] {
    return MakeError(ErrorCode::kDataLoss,
                     "data loss: no copy can read a stream in slot {}; delete or restore it",
                     transaction_.slot());
  }
  collection_ = transaction_.OpenCollection(info->collection);
  return {};
}

Task<Status> Stream::OpenWithMetadata() {
  CO_RETURN_IF_ERROR(Open());
  if (!exists()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto value,
                      co_await GetSpace(StreamSpace::kMetadata).Find(kMetadataKey));
  CO_ASSIGN_OR_RETURN(metadata_, DecodeRequiredValue<StreamMetadata>(transaction_, value));
  co_return {};
}

void Stream::Create() {
  collection_ = transaction_.OpenCollection(transaction_.CreateCollection());
  metadata_ = {};
  is_new_ = is_metadata_modified_ = true;
}

StreamMetadata& Stream::EditMetadata() {
  is_metadata_modified_ = true;
  return metadata_;
}

void Stream::Save() {
  if (!std::exchange(is_metadata_modified_, false)) return;
  KeySpaceView space = GetSpace(StreamSpace::kMetadata);
  if (!std::exchange(is_new_, false)) return space.Update(kMetadataKey, Encode(metadata_));
  space.Insert(kMetadataKey, Encode(metadata_));
  transaction_.Put(key_, {.type = ValueType::kStream, .collection = collection_.id}, {});
}

Task<Result<std::optional<std::string>>> Stream::FindEntry(StreamId id) const {
  co_return co_await GetSpace(StreamSpace::kEntries).Find(EncodeStreamKey(id));
}

Task<Result<KeySelection>> Stream::SelectEntries(StreamIdRange ids) const {
  range::KeyInterval keys;
  if (ids.first != kMinStreamId) keys.begin = EncodeStreamKey(ids.first);
  if (ids.last != kMaxStreamId) keys.end = EncodeStreamKey(ids.last) + '\0';
  co_return co_await GetSpace(StreamSpace::kEntries).Select(std::move(keys));
}

Task<Status> Stream::ScanEntries(KeySelection selection, Direction direction, uint64_t max_count,
                                 Visitor visit) const {
  const auto visit_entry = [visit](std::string_view key, std::string_view value) {
    return visit({DecodeStreamKey(key), value});
  };
  co_return co_await GetSpace(StreamSpace::kEntries)
      .ScanSelection(std::move(selection), direction, max_count, visit_entry);
}

Task<Status> Stream::WriteEntries(ReplyWriter& reply, KeySelection selection, Direction direction,
                                  uint64_t max_count) const {
  reply.WriteArrayHeader(std::min(selection.ranks.size(), max_count));
  const auto write_entry = [&](std::string_view key, std::string_view value) {
    WriteStreamEntry(reply, {DecodeStreamKey(key), value});
    return reply.CheckSize().has_value();
  };
  CO_RETURN_IF_ERROR(co_await GetSpace(StreamSpace::kEntries)
                         .ScanSelection(std::move(selection), direction, max_count, write_entry));
  co_return reply.CheckSize();
}

Task<Result<StreamId>> Stream::ReadEdgeId(Direction direction) const {
  if (const auto key = GetSpace(StreamSpace::kEntries).FindCachedEndKey(direction)) {
    co_return DecodeStreamKey(*key);
  }
  StreamId id;
  const auto take_id = [&](const StreamEntry& entry) {
    id = entry.id;
    return false;
  };
  CO_RETURN_IF_ERROR(co_await ScanEntries({.ranks = {0, CountEntries()}}, direction, 1, take_id));
  co_return id;
}

Status Stream::Append(const StreamEntry& entry) {
  KeySpaceView entries = GetSpace(StreamSpace::kEntries);
  const std::string key = EncodeStreamKey(entry.id);
  RETURN_IF_ERROR(entries.CheckInsertion(key));
  entries.Insert(key, entry.fields);
  StreamMetadata& metadata = EditMetadata();
  metadata.last_id = entry.id;
  metadata.last_entry_bytes = entry.fields.size();
  ++metadata.added_count;
  return {};
}

void Stream::Remove(StreamId id) {
  transaction_.DescribeNextWrite(AnnotationKind::kDeleteEntry);
  GetSpace(StreamSpace::kEntries).Remove(EncodeStreamKey(id));
  if (id > metadata_.max_deleted_id) EditMetadata().max_deleted_id = id;
}

}  // namespace pinkv
