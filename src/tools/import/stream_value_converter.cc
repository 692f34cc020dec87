#include "tools/import/stream_value_converter.h"

#include "server/commands/errors.h"
#include "server/commands/rdb_encoding.h"
#include "server/commands/rdb_payload.h"
#include "server/commands/rdb_stream.h"
#include "tools/import/member_batch.h"

namespace pinkv {
namespace {

constexpr size_t kTimeBytes = sizeof(UnixMillis);

std::string FormatStreamId(StreamId id) { return fmt::format("{}-{}", id.millis, id.sequence); }

// Reads a length, and calls `skip_element` that often.
void SkipElements(ByteReader& reader, absl::FunctionRef<void()> skip_element) {
  for (uint64_t count = ReadRdbLength(reader); count > 0 && reader.ok(); --count) skip_element();
}

void SkipRawIds(ByteReader& reader) {
  SkipElements(reader, [&] { reader.ReadBytes(kRawStreamIdBytes); });
}

void SkipProducers(ByteReader& reader) {
  ReadRdbStreamId(reader);  // Two settings.
  SkipElements(reader, [&] {
    SkipRdbString(reader);
    SkipElements(reader, [&] {
      SkipRdbString(reader);
      ReadRdbStreamId(reader);
    });
  });
  ReadRdbStreamId(reader);  // Two counters.
}

}  // namespace

Result<bool> StreamValueConverter::ConvertPart(CommandSink sink) {
  if (!node_count_) {
    node_count_ = ReadRdbLength(nodes_);
    RETURN_IF_ERROR(EmitEmptyStream(sink));
    return false;
  }
  if (!node_) {
    if (*node_count_ == 0) {
      EmitCounters(sink);
      nodes_ = ByteReader(following_bytes_);
      return true;
    }
    --*node_count_;
    ASSIGN_OR_RETURN(node_, RdbStreamNode::Read(nodes_, storage_, memory_));
    while (node_->ReadSharedName()) {
    }
  }
  if (const std::optional<RdbStreamNode::Entry> entry = node_->BeginEntry()) {
    RETURN_IF_ERROR(EmitEntry(*node_, *entry, sink));
    return false;
  }
  if (!node_->ok()) return MakeUserError(kBadPayloadError);
  node_.reset();
  return false;
}

Status StreamValueConverter::EmitEmptyStream(CommandSink sink) {
  const bool has_counters = rdb_type_ >= RdbStreamType::kWithCounters;
  ByteReader reader = nodes_;
  for (uint64_t count = node_count_.value_or(0); count > 0 && reader.ok(); --count) {
    SkipRdbString(reader);
    SkipRdbString(reader);
  }
  added_count_ = ReadRdbLength(reader);  // The length.
  last_id_ = ReadRdbStreamId(reader);
  if (has_counters) {
    ReadRdbStreamId(reader);  // The first ID.
    max_deleted_id_ = ReadRdbStreamId(reader);
    added_count_ = ReadRdbLength(reader);
  }
  std::string_view groups = reader.remaining();
  RETURN_IF_ERROR(SkipGroups(reader));
  following_bytes_ = reader.remaining();
  groups.remove_suffix(following_bytes_.size());

  // The lengths before the groups are all 0: the node count, and the metadata that was read above.
  std::string payload = static_cast<char>(rdb_type_) + std::string(has_counters ? 9 : 4, '\0');
  const size_t framing_bytes = payload.size() + sizeof(kRdbStreamVersion) + kRdbChecksumBytes;
  RETURN_IF_ERROR(CheckImportedSize("the state of its consumer groups", groups.size(),
                                    kMaxValueBytes - framing_bytes));
  payload += groups;
  AppendFixed(payload, kRdbStreamVersion);
  AppendFixed(payload, ExtendRdbChecksum(0, payload));
  EmitCommand(sink, {"RESTORE", key_, "0", payload});
  return {};
}

Status StreamValueConverter::SkipGroups(ByteReader& reader) {
  for (uint64_t count = ReadRdbLength(reader); count > 0 && reader.ok(); --count) {
    ASSIGN_OR_RETURN(const std::string_view name, ReadRdbString(reader, storage_, memory_));
    const StreamId last_id = ReadRdbStreamId(reader);
    if (rdb_type_ >= RdbStreamType::kWithCounters) {
      ReadRdbLength(reader);
    } else {
      uncounted_groups_.push_back({std::string(name), last_id});
    }
    SkipElements(reader, [&] {  // Pending entries.
      reader.ReadBytes(kRawStreamIdBytes + kTimeBytes);
      ReadRdbLength(reader);
    });
    SkipElements(reader, [&] {  // Consumers.
      SkipRdbString(reader);
      reader.ReadBytes(rdb_type_ >= RdbStreamType::kWithActiveTimes ? 2 * kTimeBytes : kTimeBytes);
      SkipRawIds(reader);
    });
    if (rdb_type_ >= RdbStreamType::kWithReleasedEntries) SkipRawIds(reader);
  }
  if (rdb_type_ >= RdbStreamType::kWithProducers) SkipProducers(reader);
  return reader.ok() ? Status() : MakeUserError(kBadPayloadError);
}

Status StreamValueConverter::EmitEntry(RdbStreamNode& node, const RdbStreamNode::Entry& entry,
                                       CommandSink sink) {
  command_.Reset({"XADD", key_, FormatStreamId(entry.id)});
  uint64_t size_bytes = 0;
  const auto append_string = [&](std::string_view text) {
    size_bytes += text.size() + sizeof(uint32_t);
    if (size_bytes <= kMaxValueBytes) command_.Append(text);
  };
  for (uint64_t count = entry.field_count; count > 0 && node.ok(); --count) {
    append_string(node.ReadFieldName());
    append_string(node.ReadFieldValue());
  }
  if (!node.ok()) return MakeUserError(kBadPayloadError);
  if (entry.is_deleted) return {};
  RETURN_IF_ERROR(CheckImportedSize("an entry", size_bytes, kMaxValueBytes));
  sink(command_.GetArguments());
  return {};
}

void StreamValueConverter::EmitCounters(CommandSink sink) const {
  EmitCommand(
      sink, {"XSETID", key_, FormatStreamId(last_id_), "ENTRIESADDED", fmt::to_string(added_count_),
             "MAXDELETEDID", FormatStreamId(max_deleted_id_)});
  // RESTORE has derived their counts from an empty stream. This makes them unknown.
  for (const Group& group : uncounted_groups_) {
    EmitCommand(sink, {"XGROUP", "SETID", key_, group.name, FormatStreamId(group.last_id)});
  }
}

}  // namespace pinkv
