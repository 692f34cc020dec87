// XREAD and XREADGROUP.
#include <boost/container/small_vector.hpp>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "server/commands/blocking.h"
#include "server/commands/consumer_group.h"
#include "server/commands/deferred_array.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

// Every write to a stream wakes its waiting consumers. Those that find nothing and wait again log
// their seen time at most this often.
constexpr UnixMillis kSeenTimeIntervalMs = 1000;
// A read that failed at a limit would fail again for ever. So once a reply has this size, or
// kMaxDeliveryCount entries that it logs, each further stream gives only one entry.
constexpr uint64_t kFullReplyBytes = 64 * kMiB;
// Stands for ">", as in Valkey.
constexpr StreamId kUndeliveredId = kMaxStreamId;

struct ReadOptions {
  uint64_t max_count = UINT64_MAX;  // Per stream.
  std::optional<Duration> timeout;
  std::string_view group_name;
  std::string_view consumer_name;
  bool tracks_deliveries = true;
  KeyArgumentRange keys;
};

std::unexpected<Error> MakeGroupOptionError(std::string_view option) {
  return MakeUserError(fmt::format(
      "ERR The {} option is only supported by XREADGROUP. You called XREAD instead.", option));
}

Result<ReadOptions> ParseReadOptions(Arguments arguments, bool is_group_read) {
  ReadOptions options;
  bool has_group = false;
  for (size_t index = 1; options.keys.count == 0; ++index) {
    if (index == arguments.size()) return MakeUserError(kSyntaxError);
    RETURN_IF_ERROR(CheckOptionCount(index));
    const std::string_view option = arguments[index];
    const size_t operand_count = arguments.size() - index - 1;
    if (IsKeyword(option, "streams") && operand_count > 0) {
      if (operand_count % 2 != 0) {
        return MakeUserError(
            fmt::format("ERR Unbalanced '{}' list of streams: for each stream key an ID or '{}' "
                        "must be specified.",
                        is_group_read ? "xreadgroup" : "xread", is_group_read ? '>' : '$'));
      }
      options.keys = {index + 1, operand_count / 2};
    } else if (IsKeyword(option, "count") && operand_count > 0) {
      ASSIGN_OR_RETURN(const int64_t count, ParseIntegerArgument(arguments[++index]));
      options.max_count = count > 0 ? count : UINT64_MAX;
    } else if (IsKeyword(option, "block") && operand_count > 0) {
      ASSIGN_OR_RETURN(options.timeout, ParseTimeoutMillis(arguments[++index]));
    } else if (IsKeyword(option, "group") && operand_count > 1) {
      if (!is_group_read) return MakeGroupOptionError("GROUP");
      has_group = true;
      options.group_name = arguments[++index];
      options.consumer_name = arguments[++index];
    } else if (IsKeyword(option, "noack")) {
      if (!is_group_read) return MakeGroupOptionError("NOACK");
      options.tracks_deliveries = false;
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  if (is_group_read && !has_group) return MakeUserError("ERR Missing GROUP option for XREADGROUP");
  return options;
}

template <bool kIsGroupRead>
Result<KeyArgumentRange> FindReadKeys(Arguments arguments) {
  ASSIGN_OR_RETURN(const ReadOptions options, ParseReadOptions(arguments, kIsGroupRead));
  return options.keys;
}

// The reply of both commands: a map in RESP3, an array of pairs in RESP2, and null if it is empty.
class StreamListWriter {
 public:
  explicit StreamListWriter(CommandContext& context)
      : context_(context), streams_(context), offset_(context.reply.size()) {}

  bool empty() const { return streams_.size() == 0; }
  bool is_full() const {
    return context_.reply.size() - offset_ >= kFullReplyBytes ||
           delivery_count_ >= kMaxDeliveryCount;
  }
  void CountDelivery() { ++delivery_count_; }
  // The array of the stream's entries follows.
  void BeginStream(const Key& key) {
    streams_.CountElement();
    if (!context_.reply.is_resp3()) context_.reply.WriteArrayHeader(2);
    context_.reply.WriteBulkString(key.name);
  }
  Task<> WriteHeader() {
    if (empty()) co_return context_.reply.WriteNullArray();
    co_await streams_.WriteHeader(/*is_map=*/context_.reply.is_resp3());
  }

 private:
  CommandContext& context_;
  DeferredArray streams_;
  size_t offset_;
  uint64_t delivery_count_ = 0;
};

Task<Result<KeySelection>> SelectEntriesAfter(const Stream& stream, StreamId id) {
  if (id >= stream.metadata().last_id) co_return KeySelection{};
  co_return co_await stream.SelectEntries({.first = *id.GetNext()});
}

// Returns the ID after which XREAD starts.
Result<StreamId> ResolveReadId(std::string_view text, StreamId last_id) {
  if (text == "$") return last_id;
  if (text == "+") return last_id.GetPrevious().value_or(kMinStreamId);
  if (text != ">") return ParseStreamId(text);
  return MakeUserError(
      "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> "
      "<consumer> option.");
}

Task<Status> HandleRead(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const auto options, ParseReadOptions(context.arguments, false));
  const Arguments ids = context.arguments.last(context.keys.size());
  StreamListWriter streams(context);
  // "$" and "+" keep the meaning that they had in the first attempt.
  std::string resolved_ids;
  ByteReader earlier_ids(HasWaited(context) ? context.blocking->retry_state.front()
                                            : std::string_view());
  for (size_t index = 0; const Key& key : context.keys) {
    Stream stream(context.transaction, key);
    CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
    auto previous_id = earlier_ids.ReadFixed<StreamId>();
    if (!earlier_ids.ok()) {
      CO_ASSIGN_OR_RETURN(previous_id, ResolveReadId(ids[index++], stream.metadata().last_id));
    }
    CO_ASSIGN_OR_RETURN(auto selection, co_await SelectEntriesAfter(stream, previous_id));
    if (selection.ranks.size() > 0) {
      streams.BeginStream(key);
      DeferredArray entries(context);
      const auto write_entry = [&](const StreamEntry& entry) {
        entries.CountElement();
        WriteStreamEntry(context.reply, entry);
        return context.reply.CheckSize() && !streams.is_full();
      };
      CO_RETURN_IF_ERROR(co_await stream.ScanEntries(std::move(selection), Direction::kAscending,
                                                     options.max_count, write_entry));
      co_await entries.WriteHeader();
    } else if (options.timeout) {
      AppendFixed(resolved_ids, previous_id);
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  if (streams.empty() && options.timeout) {
    BlockOnKeys(context, {context.keys.size(), *options.timeout, {std::move(resolved_ids)}});
  }
  co_await streams.WriteHeader();
  co_return {};
}

Result<StreamId> ParseGroupReadId(std::string_view text) {
  if (text == ">") return kUndeliveredId;
  if (text != "$" && text != "+") return ParseStreamId(text);
  return MakeUserError(fmt::format(
      "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of "
      "this consumer by specifying a proper ID, or use the > ID to get new messages. The {0} ID "
      "would just return an empty result set.",
      text));
}

// The part of XREADGROUP for one key.
class GroupReader {
 public:
  GroupReader(CommandContext& context, const ReadOptions& options, const Key& key)
      : context_(context), options_(options), key_(key), stream_(context.transaction, key) {}
  GroupReader(const GroupReader&) = delete;
  GroupReader& operator=(const GroupReader&) = delete;

  // Returns every user error.
  Task<Status> Open(std::string_view id_text) {
    CO_RETURN_IF_ERROR(co_await stream_.OpenWithMetadata());
    CO_ASSIGN_OR_RETURN(group_, co_await FindRequiredGroup(stream_, key_.name, options_.group_name,
                                                           " in XREADGROUP with GROUP option"));
    CO_ASSIGN_OR_RETURN(previous_id_, ParseGroupReadId(id_text));
    co_return CheckStreamNameSize(options_.consumer_name);
  }

  // Returns whether it has written to the stream.
  Task<Result<bool>> Read(StreamListWriter& streams) {
    const UnixMillis now = context_.transaction.now();
    CO_ASSIGN_OR_RETURN(consumer_, co_await group_->FindOrCreateConsumer(options_.consumer_name));
    if (previous_id_ != kUndeliveredId) {
      streams.BeginStream(key_);
      CO_RETURN_IF_ERROR(co_await RedeliverEntries(streams));
    } else {
      CO_ASSIGN_OR_RETURN(auto selection,
                          co_await SelectEntriesAfter(stream_, group_->state().last_id));
      if (selection.ranks.size() > 0) {
        streams.BeginStream(key_);
        CO_RETURN_IF_ERROR(co_await DeliverEntries(std::move(selection), streams));
      } else if (!NeedsSeenTimeUpdate(now)) {
        co_return false;
      }
    }
    if (!consumer_.is_stored) ReportSideEffect(context_, key_);
    consumer_.state.seen_time = now;
    group_->SaveConsumer(consumer_);
    group_->Save();
    stream_.Save();
    co_return true;
  }

 private:
  // For a read without entries. Polls must not use up the log that a full node still accepts.
  bool NeedsSeenTimeUpdate(UnixMillis now) const {
    if (!consumer_.is_stored) return true;
    const Transaction& transaction = context_.transaction;
    const UnixMillis interval_ms = options_.timeout ? kSeenTimeIntervalMs : 1;
    return ComputeIdleTime(now, consumer_.state.seen_time) >= interval_ms &&
           transaction.CheckCanCommit() && transaction.CheckWrite(WriteKind::kGrowth);
  }

  Task<Status> DeliverEntries(KeySelection selection, StreamListWriter& streams) {
    ReplyWriter& reply = context_.reply;
    uint64_t remaining_count = std::min(selection.ranks.size(), options_.max_count);
    DeferredArray array(context_);
    // Most reads only increment the group's count. The others need the stream's first ID.
    StreamExtent extent{.metadata = stream_.metadata(), .length = stream_.CountEntries()};
    const GroupState& state = group_->state();
    if (selection.ranks.begin > 0 && (!state.read_count || extent.HasDeletionFrom(state.last_id))) {
      CO_ASSIGN_OR_RETURN(extent, co_await ReadStreamExtent(stream_));
    }
    boost::container::small_vector<StreamId, 16> ids;
    const auto write_entry = [&](const StreamEntry& entry) {
      WriteStreamEntry(reply, entry);
      ids.push_back(entry.id);
      array.CountElement();
      if (options_.tracks_deliveries) streams.CountDelivery();
      return reply.CheckSize() && !streams.is_full();
    };
    while (true) {
      ids.clear();
      const uint64_t batch_count = std::min(remaining_count, kIterationsPerYield);
      CO_RETURN_IF_ERROR(
          co_await stream_.ScanEntries(selection, Direction::kAscending, batch_count, write_entry));
      CO_RETURN_IF_ERROR(reply.CheckSize());
      if (selection.ranks.begin == 0) extent.first_id = ids.front();
      for (const StreamId id : ids) extent.AdvanceGroup(group_->EditState(), id);
      if (options_.tracks_deliveries)
        CO_RETURN_IF_ERROR(co_await AddDeliveries({ids.data(), ids.size()}));
      remaining_count -= batch_count;
      if (remaining_count == 0 || streams.is_full()) break;
      selection.ranks.begin += batch_count;
      selection.begin_key = EncodeStreamKey(ids.back()) + '\0';
      CO_RETURN_IF_ERROR(co_await PaceLoop(context_, batch_count));
    }
    co_await array.WriteHeader();
    co_return {};
  }

  Task<Status> AddDeliveries(std::span<const StreamId> ids) {
    const Delivery delivery{consumer_.state.number, consumer_.name, context_.transaction.now(), 1};
    for (const StreamId id : ids) {
      std::optional<Delivery> current;
      if (id <= group_->state().max_pending_id) {
        CO_ASSIGN_OR_RETURN(current, co_await group_->FindDelivery(id));
      }
      CO_RETURN_IF_ERROR(group_->WriteDelivery(id, current, delivery));
    }
    consumer_.state.active_time = delivery.time;
    co_return {};
  }

  Task<Status> RedeliverEntries(StreamListWriter& streams) {
    ReplyWriter& reply = context_.reply;
    DeferredArray array(context_);
    for (StreamIdRange ids{.first = *previous_id_.GetNext()};;) {
      CO_ASSIGN_OR_RETURN(auto entries, co_await group_->ReadPending(
                                            &consumer_, ids, options_.max_count - array.size()));
      if (entries.empty()) break;
      for (auto& [id, delivery] : entries) {
        CO_ASSIGN_OR_RETURN(const auto fields, co_await stream_.FindEntry(id));
        array.CountElement();
        if (fields) {
          WriteStreamEntry(reply, {id, *fields});
          delivery.time = context_.transaction.now();
          ++delivery.count;
          CO_RETURN_IF_ERROR(group_->WriteDelivery(id, delivery, delivery));
        } else {
          reply.WriteArrayHeader(2);
          WriteStreamId(reply, id);
          reply.WriteNullArray();
        }
        CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
        streams.CountDelivery();
        if (streams.is_full()) break;
      }
      if (streams.is_full()) break;
    }
    co_await array.WriteHeader();
    co_return {};
  }

  CommandContext& context_;
  const ReadOptions& options_;
  const Key& key_;
  Stream stream_;
  std::optional<ConsumerGroup> group_;
  Consumer consumer_;
  StreamId previous_id_;
};

Task<Status> HandleGroupRead(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const auto options, ParseReadOptions(context.arguments, true));
  const std::span<const Key> keys = context.keys;
  const Arguments ids = context.arguments.last(keys.size());
  // No user error may follow a write. A key may be repeated, so each is then opened again.
  for (size_t index = 0; keys.size() > 1 && index < keys.size(); ++index) {
    GroupReader reader(context, options, keys[index]);
    CO_RETURN_IF_ERROR(co_await reader.Open(ids[index]));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  const DrainingScope draining(context.transaction);
  StreamListWriter streams(context);
  bool has_writes = false;
  for (size_t index = 0; index < keys.size(); ++index) {
    GroupReader reader(context, options, keys[index]);
    CO_RETURN_IF_ERROR(co_await reader.Open(ids[index]));
    CO_ASSIGN_OR_RETURN(const bool has_written, co_await reader.Read(streams));
    has_writes |= has_written;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  if (streams.empty() && options.timeout) {
    BlockOnKeys(context, {keys.size(), *options.timeout, {}, has_writes});
  }
  co_await streams.WriteHeader();
  co_return {};
}

constexpr KeywordKeys kReadKeys{"STREAMS", 1, FindReadKeys<false>};
constexpr KeywordKeys kGroupReadKeys{"STREAMS", 4, FindReadKeys<true>};
constexpr uint32_t kReadFlags = CommandFlag::kBlocking | CommandTrait::kVariadic;

constexpr Command kCommands[] = {
    {"xread", -4, kSlowRead | kReadFlags, {.after_keyword = &kReadKeys}, 0, HandleRead},
    {"xreadgroup",
     -7,
     kSlowWrite | kReadFlags | CommandTrait::kUsesTime,
     {.after_keyword = &kGroupReadKeys},
     0,
     HandleGroupRead},
};

}  // namespace

std::span<const Command> GetStreamReadCommands() { return kCommands; }

}  // namespace pinkv
