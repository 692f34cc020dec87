#include "server/commands/consumer_group.h"

#include <algorithm>
#include <utility>

#include "server/commands/handler_support.h"
#include "server/commands/member_list.h"

namespace pinkv {
namespace {

// It precedes each name, because a name may be empty.
constexpr char kNameTag = 0;
constexpr uint64_t kMaxBatchEntryCount = 256;
constexpr size_t kMaxQuotedNameBytes = 1024;

Task<Result<KeySelection>> SelectPrefix(KeySpaceView space, std::string prefix) {
  co_return co_await space.Select({prefix, prefix + kAboveOrderedIntegers});
}

Task<Result<uint64_t>> RemovePrefix(CommandContext& context, KeySpaceView space,
                                    std::string prefix) {
  CO_ASSIGN_OR_RETURN(const auto selection, co_await SelectPrefix(space, std::move(prefix)));
  CO_RETURN_IF_ERROR(co_await space.RemoveRanks(context, selection.ranks));
  co_return selection.ranks.size();
}

}  // namespace

Status CheckStreamNameSize(std::string_view name) {
  if (name.size() <= kMaxMemberNameBytes) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "group or consumer name of {} bytes exceeds the limit of {} bytes", name.size(),
                   kMaxMemberNameBytes);
}

int64_t ComputeIdleTime(UnixMillis now, UnixMillis since) {
  // RESTORE accepts any time.
  return now - std::clamp<UnixMillis>(since, 0, now);
}

ConsumerGroup::ConsumerGroup(Stream& stream, std::string key, const GroupState& state)
    : stream_(&stream), key_(std::move(key)), state_(state) {
  AppendOrderedInteger(prefix_, state.number);
}

Task<Result<std::optional<ConsumerGroup>>> ConsumerGroup::Find(Stream& stream,
                                                               std::string_view name) {
  if (!stream.exists() || name.size() > kMaxMemberNameBytes) co_return std::nullopt;
  std::string key = std::string(1, kNameTag).append(name);
  CO_ASSIGN_OR_RETURN(const auto value, co_await stream.GetSpace(StreamSpace::kGroups).Find(key));
  if (!value) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const auto state, Decode<GroupState>(*value));
  co_return ConsumerGroup(stream, std::move(key), state);
}

ConsumerGroup ConsumerGroup::Create(Stream& stream, std::string_view name) {
  ConsumerGroup group(stream, std::string(1, kNameTag).append(name),
                      {.number = ++stream.EditMetadata().last_number});
  group.is_stored_ = false;
  group.is_modified_ = true;
  return group;
}

Task<Result<ConsumerGroup>> ConsumerGroup::ReadAtRank(Stream& stream, uint64_t rank) {
  std::string group_key;
  std::optional<std::string> group_value;
  const auto take_group = [&](std::string_view key, std::string_view value) {
    group_key = key;
    group_value = value;
    return false;
  };
  CO_RETURN_IF_ERROR(co_await stream.GetSpace(StreamSpace::kGroups)
                         .ScanRanks({rank, rank + 1}, Direction::kAscending, take_group));
  CO_ASSIGN_OR_RETURN(const auto state,
                      DecodeRequiredValue<GroupState>(stream.transaction(), group_value));
  co_return ConsumerGroup(stream, std::move(group_key), state);
}

GroupState& ConsumerGroup::EditState() {
  is_modified_ = true;
  return state_;
}

void ConsumerGroup::Save() {
  if (!std::exchange(is_modified_, false)) return;
  stream_->GetSpace(StreamSpace::kGroups)
      .Write(key_, std::exchange(is_stored_, true), Encode(state_));
}

Task<Status> ConsumerGroup::Destroy(CommandContext& context) {
  for (const KeySpaceId space :
       {StreamSpace::kConsumers, StreamSpace::kPending, StreamSpace::kPendingByConsumer}) {
    CO_RETURN_IF_ERROR(co_await RemovePrefix(context, stream_->GetSpace(space), prefix_));
  }
  stream_->GetSpace(StreamSpace::kGroups).Remove(key_);
  co_return {};
}

void ConsumerGroup::DescribeName() {
  if (std::exchange(is_name_described_, true)) return;
  stream_->transaction().DescribeNextWrite(AnnotationKind::kGroupName, state_.number, name());
}

std::string ConsumerGroup::MakeConsumerKey(std::string_view name) const {
  return (prefix_ + kNameTag).append(name);
}

std::string ConsumerGroup::MakeIndexPrefix(uint64_t consumer_number) const {
  std::string prefix = prefix_;
  AppendOrderedInteger(prefix, consumer_number);
  return prefix;
}

Task<Result<Consumer>> ConsumerGroup::FindConsumer(std::string_view name) const {
  if (name.size() > kMaxMemberNameBytes) co_return Consumer{};
  CO_ASSIGN_OR_RETURN(
      const auto value,
      co_await stream_->GetSpace(StreamSpace::kConsumers).Find(MakeConsumerKey(name)));
  Consumer consumer{.name = std::string(name), .is_stored = value.has_value()};
  if (value) {
    CO_ASSIGN_OR_RETURN(consumer.state, Decode<ConsumerState>(*value));
  }
  co_return consumer;
}

Task<Result<Consumer>> ConsumerGroup::FindOrCreateConsumer(std::string_view name) {
  CO_RETURN_IF_ERROR(CheckStreamNameSize(name));
  CO_ASSIGN_OR_RETURN(Consumer consumer, co_await FindConsumer(name));
  if (!consumer.is_stored) consumer.state.number = ++stream_->EditMetadata().last_number;
  co_return consumer;
}

void ConsumerGroup::SaveConsumer(Consumer& consumer) {
  if (!consumer.is_stored) DescribeName();
  stream_->GetSpace(StreamSpace::kConsumers)
      .Write(MakeConsumerKey(consumer.name), std::exchange(consumer.is_stored, true),
             Encode(consumer.state));
}

Task<Result<uint64_t>> ConsumerGroup::RemoveConsumer(CommandContext& context,
                                                     const Consumer& consumer) {
  const std::string index_prefix = MakeIndexPrefix(consumer.state.number);
  const KeySpaceView index = stream_->GetSpace(StreamSpace::kPendingByConsumer);
  KeySpaceView pending = stream_->GetSpace(StreamSpace::kPending);
  CO_ASSIGN_OR_RETURN(const auto selection, co_await SelectPrefix(index, index_prefix));
  CO_ASSIGN_OR_RETURN(const uint64_t group_count, co_await CountPending(nullptr));
  if (selection.ranks.size() == group_count) {
    CO_RETURN_IF_ERROR(co_await RemovePrefix(context, pending, prefix_));
  } else {
    CO_RETURN_IF_ERROR(CheckMemberChangeCount(selection.ranks.size()));
    for (RankRange ranks = selection.ranks; ranks.size() > 0;) {
      MemberList batch(context.reply.quota());
      CO_RETURN_IF_ERROR(co_await index.ReadBatch(ranks, batch));
      for (const CollectionMember& entry : batch.members()) {
        pending.Remove(std::string(prefix_).append(entry.name.substr(index_prefix.size())));
        CO_RETURN_IF_ERROR(co_await PaceLoop(context));
      }
    }
  }
  DescribeName();
  stream_->GetSpace(StreamSpace::kConsumers).Remove(MakeConsumerKey(consumer.name));
  co_return co_await RemovePrefix(context, index, index_prefix);
}

ReadyOrTask<Result<KeySelection>> ConsumerGroup::SelectOwnKeys(KeySpaceId space) const {
  const KeySpaceView view = stream_->GetSpace(space);
  if (stream_->CountGroups() == 1) return KeySelection{.ranks = {0, view.CountKeys()}};
  return SelectPrefix(view, prefix_);
}

Task<Result<std::vector<Consumer>>> ConsumerGroup::ReadConsumers(KeySelection& selection) const {
  std::vector<Consumer> consumers;
  bool is_valid = true;
  uint64_t key_bytes = 0;
  const auto add_consumer = [&](std::string_view key, std::string_view value) {
    const Result<ConsumerState> state = Decode<ConsumerState>(value);
    is_valid &= state.has_value();
    consumers.push_back({std::string(key.substr(prefix_.size() + 1)),
                         state.value_or(ConsumerState{}), /*is_stored=*/true});
    key_bytes += key.size();
    return key_bytes < kMemberBatchBytes;
  };
  CO_RETURN_IF_ERROR(
      co_await stream_->GetSpace(StreamSpace::kConsumers)
          .ScanSelection(selection, Direction::kAscending, kMaxBatchEntryCount, add_consumer));
  if (!is_valid) co_return MakeError(ErrorCode::kMalformed, "a consumer is malformed");
  selection.ranks.begin += consumers.size();
  selection.begin_key.reset();
  co_return consumers;
}

Task<Result<std::optional<Delivery>>> ConsumerGroup::FindDelivery(StreamId id) const {
  CO_ASSIGN_OR_RETURN(
      const auto value,
      co_await stream_->GetSpace(StreamSpace::kPending).Find(EncodeStreamKey(id, prefix_)));
  if (!value) co_return std::nullopt;
  co_return Decode<Delivery>(*value);
}

Status ConsumerGroup::WriteDelivery(StreamId id, const std::optional<Delivery>& current,
                                    const Delivery& updated) {
  KeySpaceView pending = stream_->GetSpace(StreamSpace::kPending);
  const std::string key = EncodeStreamKey(id, prefix_);
  if (!current) RETURN_IF_ERROR(pending.CheckInsertion(key));
  DescribeName();
  pending.Write(key, current.has_value(), Encode(updated));
  if (id > state_.max_pending_id) EditState().max_pending_id = id;
  if (current && current->consumer_number == updated.consumer_number) return {};
  KeySpaceView index = stream_->GetSpace(StreamSpace::kPendingByConsumer);
  const std::string index_key = EncodeStreamKey(id, MakeIndexPrefix(updated.consumer_number));
  RETURN_IF_ERROR(index.CheckInsertion(index_key));
  if (current) index.Remove(EncodeStreamKey(id, MakeIndexPrefix(current->consumer_number)));
  index.Insert(index_key);
  return {};
}

void ConsumerGroup::RemoveDelivery(StreamId id, const Delivery& current) {
  DescribeName();
  stream_->GetSpace(StreamSpace::kPending).Remove(EncodeStreamKey(id, prefix_));
  stream_->GetSpace(StreamSpace::kPendingByConsumer)
      .Remove(EncodeStreamKey(id, MakeIndexPrefix(current.consumer_number)));
}

Task<Result<uint64_t>> ConsumerGroup::CountPending(const Consumer* consumer) const {
  CO_ASSIGN_OR_RETURN(
      const auto selection,
      co_await (consumer == nullptr
                    ? SelectOwnKeys(StreamSpace::kPending)
                    : SelectPrefix(stream_->GetSpace(StreamSpace::kPendingByConsumer),
                                   MakeIndexPrefix(consumer->state.number))));
  co_return selection.ranks.size();
}

Task<Result<std::vector<PendingEntry>>> ConsumerGroup::ReadPending(const Consumer* consumer,
                                                                   StreamIdRange& ids,
                                                                   uint64_t max_count) const {
  std::vector<PendingEntry> entries;
  if (ids.first > ids.last || max_count == 0) co_return entries;
  const bool uses_index = consumer != nullptr;
  const std::string prefix = uses_index ? MakeIndexPrefix(consumer->state.number) : prefix_;
  const KeySpaceView space =
      stream_->GetSpace(uses_index ? StreamSpace::kPendingByConsumer : StreamSpace::kPending);
  CO_ASSIGN_OR_RETURN(auto selection,
                      co_await space.Select({EncodeStreamKey(ids.first, prefix),
                                             EncodeStreamKey(ids.last, prefix) + '\0'}));
  const uint64_t selected_count = selection.ranks.size();
  entries.reserve(std::min({selected_count, max_count, kMaxBatchEntryCount}));
  bool is_valid = true;
  uint64_t value_bytes = 0;
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    PendingEntry& entry = entries.emplace_back(DecodeStreamKey(key.substr(prefix.size())));
    if (uses_index) {
      value_bytes += consumer->name.size();
    } else {
      ByteReader reader(value);
      DecodeValue(reader, entry.delivery);
      is_valid &= reader.ok();
      value_bytes += value.size();
    }
    return value_bytes < kMemberBatchBytes;
  };
  CO_RETURN_IF_ERROR(co_await space.ScanSelection(std::move(selection), Direction::kAscending,
                                                  std::min(max_count, kMaxBatchEntryCount),
                                                  add_entry));
  if (!is_valid) co_return MakeError(ErrorCode::kMalformed, "a pending entry is malformed");
  for (PendingEntry& entry : entries) {
    if (!uses_index) break;
    CO_ASSIGN_OR_RETURN(
        const auto value,
        co_await stream_->GetSpace(StreamSpace::kPending).Find(EncodeStreamKey(entry.id, prefix_)));
    CO_ASSIGN_OR_RETURN(entry.delivery,
                        DecodeRequiredValue<Delivery>(stream_->transaction(), value));
  }
  if (entries.size() < selected_count) {
    ids.first = *entries.back().id.GetNext();
  } else {
    ids = {kMaxStreamId, kMinStreamId};
  }
  co_return entries;
}

Task<Status> ConsumerGroup::VisitPending(CommandContext& context, const Consumer* consumer,
                                         uint64_t max_count,
                                         absl::FunctionRef<void(const PendingEntry&)> visit) const {
  for (StreamIdRange ids; true;) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await ReadPending(consumer, ids, max_count));
    if (entries.empty()) co_return {};
    for (const PendingEntry& entry : entries) visit(entry);
    max_count -= entries.size();
    CO_RETURN_IF_ERROR(
        co_await PaceLoop(context, 1 + entries.size() / kScannedEntriesPerIteration));
  }
}

Task<Result<StreamIdRange>> ConsumerGroup::ReadPendingBounds() const {
  const KeySpaceView space = stream_->GetSpace(StreamSpace::kPending);
  CO_ASSIGN_OR_RETURN(const auto selection, co_await SelectOwnKeys(StreamSpace::kPending));
  StreamIdRange bounds;
  for (const Direction direction : {Direction::kAscending, Direction::kDescending}) {
    const auto take_id = [&](std::string_view key, std::string_view /*value*/) {
      (direction == Direction::kAscending ? bounds.first : bounds.last) =
          DecodeStreamKey(key.substr(prefix_.size()));
      return false;
    };
    const std::optional<std::string_view> end_key = space.FindCachedEndKey(direction);
    if (end_key && end_key->starts_with(prefix_)) {
      take_id(*end_key, {});
    } else {
      CO_RETURN_IF_ERROR(co_await space.ScanSelection(selection, direction, 1, take_id));
    }
  }
  co_return bounds;
}

Task<Result<ConsumerGroup>> FindRequiredGroup(Stream& stream, std::string_view key_name,
                                              std::string_view group_name,
                                              std::string_view error_suffix) {
  CO_ASSIGN_OR_RETURN(auto group, co_await ConsumerGroup::Find(stream, group_name));
  if (group) co_return *std::move(group);
  co_return MakeUserError(fmt::format("NOGROUP No such key '{}' or consumer group '{}'{}", key_name,
                                      group_name.substr(0, kMaxQuotedNameBytes), error_suffix));
}

std::unexpected<Error> MakeNoSuchGroupError(std::string_view key_name,
                                            std::string_view group_name) {
  return MakeUserError(fmt::format("NOGROUP No such consumer group '{}' for key name '{}'",
                                   group_name.substr(0, kMaxQuotedNameBytes), key_name));
}

std::optional<uint64_t> StreamExtent::CountAddedUpTo(StreamId id) const {
  const uint64_t added_count = metadata.added_count;
  if (added_count == 0 || (length == 0 && id <= metadata.last_id)) return added_count;
  if (id > metadata.last_id || (id != kMinStreamId && id < metadata.max_deleted_id)) {
    return std::nullopt;
  }
  if (id == metadata.last_id) return added_count;
  if (id > first_id || HasDeletionFrom(first_id)) return std::nullopt;
  return added_count - length + (id == first_id);
}

bool StreamExtent::HasDeletionFrom(StreamId id) const {
  return length > 0 && metadata.max_deleted_id != kMinStreamId && id <= metadata.max_deleted_id;
}

void StreamExtent::AdvanceGroup(GroupState& group, StreamId id) const {
  if (group.read_count && group.last_id >= first_id && !HasDeletionFrom(group.last_id)) {
    ++*group.read_count;
  } else if (metadata.added_count > 0) {
    group.read_count = CountAddedUpTo(id);
  }
  group.last_id = id;
}

std::optional<int64_t> StreamExtent::ComputeLag(const GroupState& group) const {
  if (metadata.added_count == 0) return 0;
  const bool is_count_current = group.read_count && !HasDeletionFrom(group.last_id);
  const auto read_count = is_count_current ? group.read_count : CountAddedUpTo(group.last_id);
  if (!read_count) return std::nullopt;
  return static_cast<int64_t>(metadata.added_count - *read_count);
}

Task<Result<StreamExtent>> ReadStreamExtent(const Stream& stream) {
  CO_ASSIGN_OR_RETURN(const StreamId first_id, co_await stream.ReadEdgeId(Direction::kAscending));
  co_return StreamExtent{stream.metadata(), stream.CountEntries(), first_id};
}

}  // namespace pinkv
