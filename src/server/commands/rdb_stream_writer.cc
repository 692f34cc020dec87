// DUMP of a stream.
#include <algorithm>
#include <bit>
#include <string>

#include "server/commands/consumer_group.h"
#include "server/commands/handler_support.h"
#include "server/commands/member.h"
#include "server/commands/rdb_compact.h"
#include "server/commands/rdb_encoding.h"
#include "server/commands/rdb_stream.h"

namespace pinkv {
namespace {

void WriteRawId(ReplyWriter& reply, StreamId id) {
  WriteRdbFixed(reply, std::byteswap(id.millis));
  WriteRdbFixed(reply, std::byteswap(id.sequence));
}

void WriteIdLengths(ReplyWriter& reply, StreamId id) {
  WriteRdbLength(reply, id.millis);
  WriteRdbLength(reply, id.sequence);
}

// Collects adjacent entries in one listpack, which has the field names of the first one only once.
class NodeWriter {
 public:
  explicit NodeWriter(ReplyWriter& reply) : reply_(reply) {}

  uint64_t node_count() const { return node_count_; }

  void AddEntry(const StreamEntry& entry) {
    if (entry_count_ == kStreamNodeEntryCount ||
        elements_.size_bytes() + entry.fields.size() > kStreamNodeBytes) {
      FlushNode();
    }
    ByteReader reader(entry.fields);
    const uint64_t field_count = reader.ReadVarint() / 2;
    if (entry_count_++ == 0) BeginNode(entry.id, field_count, reader);
    const bool has_same_names = HasSameNames(reader);
    elements_.AppendInteger(has_same_names ? kSameFieldsFlag : 0);
    elements_.AppendInteger(entry.id.millis - first_id_.millis);
    elements_.AppendInteger(entry.id.sequence - first_id_.sequence);
    if (!has_same_names) elements_.AppendInteger(field_count);
    while (!reader.empty()) {
      const std::string_view name = ReadMemberPart(reader);
      if (!has_same_names) elements_.AppendString(name);
      elements_.AppendString(ReadMemberPart(reader));
    }
    elements_.AppendInteger(has_same_names ? field_count + 3 : 2 * field_count + 4);
  }

  void FlushNode() {
    if (entry_count_ == 0) return;
    ListpackWriter counts;
    counts.AppendInteger(entry_count_);
    counts.AppendInteger(0);  // Of deleted entries.
    WriteRdbLength(reply_, 2 * sizeof(uint64_t));
    WriteRawId(reply_, first_id_);
    const std::string header = counts.EncodeHeader(elements_);
    WriteRdbLength(reply_, header.size() + elements_.size_bytes() + 1);
    reply_.WriteEncoded(header);
    reply_.WriteEncoded(elements_.bytes());
    reply_.WriteEncoded("\xff");
    elements_.Clear();
    entry_count_ = 0;
    ++node_count_;
  }

 private:
  void BeginNode(StreamId id, uint64_t field_count, ByteReader fields) {
    first_id_ = id;
    names_.clear();
    elements_.AppendInteger(field_count);
    for (; !fields.empty(); ReadMemberPart(fields)) {
      const std::string_view name = ReadMemberPart(fields);
      AppendLengthPrefixed(names_, name);
      elements_.AppendString(name);
    }
    elements_.AppendInteger(0);
  }

  bool HasSameNames(ByteReader fields) const {
    ByteReader names(names_);
    for (; !fields.empty() && !names.empty(); ReadMemberPart(fields)) {
      if (ReadMemberPart(fields) != ReadMemberPart(names)) return false;
    }
    return fields.empty() && names.empty();
  }

  ReplyWriter& reply_;
  ListpackWriter elements_;
  std::string names_;  // Length-prefixed.
  StreamId first_id_;
  uint64_t entry_count_ = 0;
  uint64_t node_count_ = 0;
};

Task<Status> WriteNodes(CommandContext& context, const Stream& stream,
                        absl::FunctionRef<Status()> check_size) {
  ReplyWriter& reply = context.reply;
  const size_t offset = reply.size();
  NodeWriter nodes(reply);
  const auto add_entry = [&](const StreamEntry& entry) {
    nodes.AddEntry(entry);
    return check_size().has_value();
  };
  CO_RETURN_IF_ERROR(co_await stream.ScanEntries({.ranks = {0, stream.CountEntries()}},
                                                 Direction::kAscending, UINT64_MAX, add_entry));
  nodes.FlushNode();
  CO_RETURN_IF_ERROR(check_size());
  const size_t count_offset = reply.size();
  WriteRdbLength(reply, nodes.node_count());
  co_await reply.MoveHeader(context.transaction.runtime(), count_offset, offset);
  co_return {};
}

// Of one consumer or, if that is null, of the group.
Task<Status> WritePendingEntries(CommandContext& context, const ConsumerGroup& group,
                                 const Consumer* consumer) {
  ReplyWriter& reply = context.reply;
  CO_ASSIGN_OR_RETURN(const uint64_t pending_count, co_await group.CountPending(consumer));
  WriteRdbLength(reply, pending_count);
  const auto write_entry = [&](const PendingEntry& entry) {
    WriteRawId(reply, entry.id);
    if (consumer != nullptr) return;
    WriteRdbFixed(reply, entry.delivery.time);
    WriteRdbLength(reply, entry.delivery.count);
  };
  co_return co_await group.VisitPending(context, consumer, pending_count, write_entry);
}

Task<Status> WriteGroup(CommandContext& context, const ConsumerGroup& group,
                        absl::FunctionRef<Status()> check_size) {
  ReplyWriter& reply = context.reply;
  WriteRdbString(reply, group.name());
  WriteIdLengths(reply, group.state().last_id);
  WriteRdbLength(reply, group.state().read_count.value_or(UINT64_MAX));
  CO_RETURN_IF_ERROR(co_await WritePendingEntries(context, group, nullptr));
  CO_ASSIGN_OR_RETURN(KeySelection selection, co_await group.SelectConsumers());
  WriteRdbLength(reply, selection.ranks.size());
  while (selection.ranks.size() > 0) {
    CO_RETURN_IF_ERROR(check_size());
    CO_ASSIGN_OR_RETURN(const auto consumers, co_await group.ReadConsumers(selection));
    for (const Consumer& consumer : consumers) {
      WriteRdbString(reply, consumer.name);
      WriteRdbFixed(reply, consumer.state.seen_time);
      WriteRdbFixed(reply, consumer.state.active_time.value_or(-1));
      CO_RETURN_IF_ERROR(co_await WritePendingEntries(context, group, &consumer));
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
    }
  }
  co_return check_size();
}

}  // namespace

Task<Status> WriteRdbStream(CommandContext& context, absl::FunctionRef<Status()> check_size) {
  ReplyWriter& reply = context.reply;
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
  WriteRdbFixed(reply, RdbStreamType::kWithActiveTimes);
  CO_RETURN_IF_ERROR(co_await WriteNodes(context, stream, check_size));
  CO_ASSIGN_OR_RETURN(const StreamExtent extent, co_await ReadStreamExtent(stream));
  WriteRdbLength(reply, extent.length);
  for (const StreamId id :
       {extent.metadata.last_id, extent.first_id, extent.metadata.max_deleted_id}) {
    WriteIdLengths(reply, id);
  }
  WriteRdbLength(reply, extent.metadata.added_count);
  const uint64_t group_count = stream.CountGroups();
  WriteRdbLength(reply, group_count);
  for (uint64_t rank = 0; rank < group_count; ++rank) {
    CO_ASSIGN_OR_RETURN(const auto group, co_await ConsumerGroup::ReadAtRank(stream, rank));
    CO_RETURN_IF_ERROR(co_await WriteGroup(context, group, check_size));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

}  // namespace pinkv
