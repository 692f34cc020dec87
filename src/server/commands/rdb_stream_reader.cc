// RESTORE of a stream.
#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "server/commands/consumer_group.h"
#include "server/commands/handler_support.h"
#include "server/commands/rdb_encoding.h"
#include "server/commands/rdb_stream.h"
#include "server/commands/rdb_stream_node.h"

namespace pinkv {
namespace {

// A node has its field names only once, so a small payload could otherwise fill the disk.
constexpr uint64_t kMaxDecodedBytes = 4 * kGiB;
// An ID, a time and a count.
constexpr size_t kMinPendingEntryBytes = kRawStreamIdBytes + 9;

std::unexpected<Error> MakeFormatError() { return MakeUserError(kBadPayloadError); }

// One pass over a payload. It builds `target`, or only validates if that is null.
class StreamDecoder {
 public:
  StreamDecoder(CommandContext& context, const DumpPayload& payload, Stream* target)
      : context_(context), reader_(payload.body), rdb_type_(payload.rdb_type), target_(target) {
    if (MemoryQuota* quota = context.reply.quota()) memory_.ChargeTo(*quota, payload.body.size());
  }

  Task<Status> DecodeStream() {
    for (uint64_t count = ReadRdbLength(reader_); count > 0; --count) {
      CO_RETURN_IF_ERROR(co_await DecodeNode());
    }
    CO_RETURN_IF_ERROR(DecodeMetadata());
    std::optional<std::string> group_name;
    for (uint64_t count = ReadRdbLength(reader_); count > 0; --count) {
      CO_RETURN_IF_ERROR(ReadNextName(group_name));
      CO_RETURN_IF_ERROR(co_await DecodeGroup(*group_name));
    }
    if (rdb_type_ >= RdbStreamType::kWithProducers) CO_RETURN_IF_ERROR(co_await SkipProducers());
    co_return reader_.ok() && reader_.empty() ? Status() : MakeFormatError();
  }

 private:
  struct UnassignedEntry {
    StreamId id;
    UnixMillis delivery_time = 0;
    uint64_t delivery_count = 0;
  };

  Task<Status> FinishItem(uint64_t iteration_count = 1) {
    if (!reader_.ok()) co_return MakeFormatError();
    if (target_ != nullptr) {
      CO_RETURN_IF_ERROR(co_await SpillEntries(context_.transaction, target_->collection_id()));
    }
    co_return co_await PaceLoop(context_, iteration_count);
  }

  Task<Status> DecodeNode() {
    CO_ASSIGN_OR_RETURN(RdbStreamNode node, RdbStreamNode::Read(reader_, storage_, memory_));
    for (uint64_t index = 1; node.ReadSharedName(); ++index) {
      if (index % kScannedEntriesPerIteration == 0) CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
    }
    while (const std::optional<RdbStreamNode::Entry> entry = node.BeginEntry()) {
      fields_.clear();
      AppendVarint(fields_, 2 * entry->field_count);
      for (uint64_t index = 1; index <= entry->field_count && node.ok(); ++index) {
        AppendLengthPrefixed(fields_, node.ReadFieldName());
        AppendLengthPrefixed(fields_, node.ReadFieldValue());
        CO_RETURN_IF_ERROR(CheckStreamEntrySize(fields_.size()));
        if (index % kScannedEntriesPerIteration == 0)
          CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
      }
      if (!node.ok()) break;
      CO_RETURN_IF_ERROR(CountDecodedBytes(fields_.size()));
      if (!entry->is_deleted) CO_RETURN_IF_ERROR(AddEntry(entry->id));
      CO_RETURN_IF_ERROR(co_await FinishItem(CountIterations(fields_)));
    }
    if (!node.ok()) co_return MakeFormatError();
    co_return co_await FinishItem();
  }

  Status CountDecodedBytes(uint64_t byte_count) {
    decoded_bytes_ += byte_count;
    if (decoded_bytes_ <= kMaxDecodedBytes) return {};
    return MakeError(ErrorCode::kLimitExceeded,
                     "DUMP payload has a stream that exceeds the limit of {} bytes",
                     kMaxDecodedBytes);
  }

  Status AddEntry(StreamId id) {
    if (id <= extent_.metadata.last_id) return MakeFormatError();
    if (extent_.length++ == 0) extent_.first_id = id;
    extent_.metadata.last_id = id;
    return target_ != nullptr ? target_->Append({id, fields_}) : Status();
  }

  Status DecodeMetadata() {
    StreamMetadata& metadata = extent_.metadata;
    const StreamId top_id = metadata.last_id;
    if (target_ != nullptr) metadata = target_->metadata();
    if (ReadRdbLength(reader_) != extent_.length) return MakeFormatError();
    metadata.last_id = ReadRdbStreamId(reader_);
    if (metadata.last_id < top_id) return MakeFormatError();
    if (rdb_type_ >= RdbStreamType::kWithCounters) {
      ReadRdbStreamId(reader_);  // The first ID.
      metadata.max_deleted_id = ReadRdbStreamId(reader_);
      metadata.added_count = ReadRdbLength(reader_);
    }
    if (target_ != nullptr) target_->EditMetadata() = metadata;
    return {};
  }

  // Redis writes names in ascending order, which excludes duplicates.
  Status ReadNextName(std::optional<std::string>& name) {
    ASSIGN_OR_RETURN(const std::string_view next, ReadRdbString(reader_, storage_, memory_));
    RETURN_IF_ERROR(CheckStreamNameSize(next));
    if (!reader_.ok() || (name && next <= *name)) return MakeFormatError();
    name = next;
    return {};
  }

  Task<Status> DecodeGroup(std::string_view name) {
    const StreamId last_id = ReadRdbStreamId(reader_);
    std::optional<uint64_t> read_count = rdb_type_ >= RdbStreamType::kWithCounters
                                             ? ReadRdbLength(reader_)
                                             : extent_.CountAddedUpTo(last_id);
    if (read_count == UINT64_MAX) read_count.reset();
    if (target_ != nullptr) {
      group_ = ConsumerGroup::Create(*target_, name);
      group_->EditState().last_id = last_id;
      group_->EditState().read_count = read_count;
      // An archive's readers need the group before its consumers.
      group_->Save();
    }
    CO_RETURN_IF_ERROR(co_await DecodePendingEntries());
    std::optional<std::string> consumer_name;
    for (uint64_t count = ReadRdbLength(reader_); count > 0; --count) {
      CO_RETURN_IF_ERROR(ReadNextName(consumer_name));
      const auto seen_time = reader_.ReadFixed<UnixMillis>();
      const UnixMillis active_time = rdb_type_ >= RdbStreamType::kWithActiveTimes
                                         ? reader_.ReadFixed<UnixMillis>()
                                         : seen_time;
      const ConsumerState times{
          .seen_time = seen_time,
          .active_time = active_time == -1 ? std::nullopt : std::optional(active_time)};
      CO_RETURN_IF_ERROR(co_await DecodeConsumer(*consumer_name, times, ReadRdbLength(reader_)));
    }
    // Redis shows the entries that XNACK has released as those of a consumer with an empty name.
    if (rdb_type_ >= RdbStreamType::kWithReleasedEntries) {
      if (const uint64_t count = ReadRdbLength(reader_); count > 0) {
        CO_RETURN_IF_ERROR(co_await DecodeConsumer("", {}, count));
      }
    }
    if (std::ranges::count(is_assigned_, false) > 0) co_return MakeFormatError();
    if (group_) group_->Save();
    co_return co_await FinishItem();
  }

  Task<Status> DecodePendingEntries() {
    const uint64_t count = ReadRdbLength(reader_);
    if (count > reader_.remaining().size() / kMinPendingEntryBytes) co_return MakeFormatError();
    if (count > pending_.capacity()) {
      CO_RETURN_IF_ERROR(
          memory_.ReserveGrowth((count - pending_.capacity()) * sizeof(UnassignedEntry)));
    }
    pending_.clear();
    pending_.reserve(count);
    is_assigned_.assign(count, false);
    while (pending_.size() < count) {
      const UnassignedEntry entry{ReadRawStreamId(reader_), reader_.ReadFixed<UnixMillis>(),
                                  ReadRdbLength(reader_)};
      if (!pending_.empty() && entry.id <= pending_.back().id) co_return MakeFormatError();
      pending_.push_back(entry);
      if (pending_.size() % kScannedEntriesPerIteration == 0)
        CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
    }
    co_return {};
  }

  // Reads the IDs of its `pending_count` entries.
  Task<Status> DecodeConsumer(std::string_view name, ConsumerState times, uint64_t pending_count) {
    Consumer consumer;
    if (group_) {
      CO_ASSIGN_OR_RETURN(consumer, co_await group_->FindOrCreateConsumer(name));
      if (!consumer.is_stored) {
        consumer.state = {consumer.state.number, times.seen_time, times.active_time};
        group_->SaveConsumer(consumer);
      }
    }
    for (; pending_count > 0; --pending_count) {
      const StreamId id = ReadRawStreamId(reader_);
      const auto entry = std::ranges::lower_bound(pending_, id, {}, &UnassignedEntry::id);
      if (entry == pending_.end() || entry->id != id || is_assigned_[entry - pending_.begin()]) {
        co_return MakeFormatError();
      }
      is_assigned_[entry - pending_.begin()] = true;
      CO_RETURN_IF_ERROR(CountDecodedBytes(name.size()));
      if (group_) {
        CO_RETURN_IF_ERROR(group_->WriteDelivery(
            id, std::nullopt,
            {consumer.state.number, consumer.name, entry->delivery_time, entry->delivery_count}));
      }
      CO_RETURN_IF_ERROR(co_await FinishItem(CountIterations(name)));
    }
    co_return co_await FinishItem();
  }

  // What XADD IDMP remembers. pinkv lacks that option.
  Task<Status> SkipProducers() {
    ReadRdbStreamId(reader_);  // Two settings.
    for (uint64_t producer_count = ReadRdbLength(reader_); producer_count > 0; --producer_count) {
      CO_RETURN_IF_ERROR(ReadRdbString(reader_, storage_, memory_));
      for (uint64_t count = ReadRdbLength(reader_); count > 0; --count) {
        CO_ASSIGN_OR_RETURN(const std::string_view token,
                            ReadRdbString(reader_, storage_, memory_));
        ReadRdbStreamId(reader_);
        CO_RETURN_IF_ERROR(co_await FinishItem(CountIterations(token)));
      }
      CO_RETURN_IF_ERROR(co_await FinishItem());
    }
    ReadRdbStreamId(reader_);  // Two counters.
    co_return {};
  }

  CommandContext& context_;
  ByteReader reader_;
  uint8_t rdb_type_;
  Stream* target_;
  PayloadMemory memory_;
  std::string storage_;  // Of the last string that was read.
  std::string fields_;
  uint64_t decoded_bytes_ = 0;
  StreamExtent extent_;
  std::optional<ConsumerGroup> group_;  // Only with a target.
  std::vector<UnassignedEntry> pending_;
  std::vector<bool> is_assigned_;  // Parallel to pending_.
};

}  // namespace

Task<Status> RestoreRdbStream(CommandContext& context, DumpPayload payload) {
  CO_RETURN_IF_ERROR(co_await StreamDecoder(context, payload, nullptr).DecodeStream());
  Stream stream(context.transaction, context.keys[0]);
  stream.Create();
  CO_RETURN_IF_ERROR(co_await StreamDecoder(context, payload, &stream).DecodeStream());
  CO_RETURN_IF_ERROR(
      co_await SpillEntries(context.transaction, stream.collection_id(), /*is_last=*/true));
  stream.Save();
  co_return {};
}

}  // namespace pinkv
