// Commands on all keys of a shard or of a slot. The seed port has no keys, and refuses them.
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <limits>
#include <set>

#include "runtime/async/combinators.h"
#include "server/commands/arguments.h"
#include "server/commands/glob.h"
#include "server/commands/scan_options.h"
#include "server/connection/client_session.h"
#include "server/connection/scan_cursor.h"
#include "storage/store/scan_position.h"

namespace pinkv {
namespace {

// Their names, of up to 64 KiB each, are read in one step and are not charged.
constexpr uint64_t kKeysPerStep = 32;
// Whatever COUNT is.
constexpr uint64_t kMaxScanKeyCount = 1024;
// Of the node's memory. The caches shrink by as much as scans use.
constexpr uint64_t kKeyNameMemoryDivisor = 32;
constexpr int kMaxScanAttemptCount = 16;
constexpr Duration kDiskPollInterval = 1s;
constexpr uint64_t kAllKeyCount = std::numeric_limits<uint64_t>::max();

std::unexpected<Error> MakeStoreError(const Error& error) {
  if (error.code == ErrorCode::kUnavailable) return MakeError(error.code, "TRYAGAIN {}", error);
  return MakeError(error.code, "{}", FormatErrorReply(error));
}

std::unexpected<Error> MakeShardDownError(const ServedCopy& copy) {
  return MakeError(ErrorCode::kUnavailable, "TRYAGAIN This copy of shard {} is not serving",
                   copy.shard);
}

// Fails if fewer than two voters of `shard_id` are on nodes that have disk space.
Status CheckVoterDiskSpace(const ClusterView& view, ShardId shard_id) {
  const auto shard = view.shards.find(shard_id);
  if (shard == view.shards.end()) return {};
  std::set<std::string> full_nodes;
  int other_voter_count = 0;
  for (const Member& member : shard->second.record.members) {
    if (view.HasNodeFlag(member.node, &NodeRecord::is_disk_full)) {
      full_nodes.insert(member.node);
    } else if (member.is_voter) {
      ++other_voter_count;
    }
  }
  if (full_nodes.empty() || other_voter_count >= 2) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "TRYAGAIN Shard {} does not commit, and the disk is full on {}", shard_id,
                   fmt::join(full_nodes, " and "));
}

// These commands name no key, so they cannot be redirected to a copy whose disk works.
Task<Result<uint64_t>> RunUnlessDiskStalls(Runtime& runtime, Task<Result<uint64_t>> read) {
  const auto fail_on_stall = [&]() -> Task<Result<uint64_t>> {
    do {
      co_await runtime.Sleep(kDiskPollInterval);
    } while (runtime.file_system().MeasureOldestOperation() < kRoutingTimeout);
    co_return MakeError(ErrorCode::kUnavailable,
                        "TRYAGAIN A disk operation of this node has been pending for {} s",
                        kRoutingTimeout / 1s);
  };
  co_return co_await Race(runtime, std::move(read), fail_on_stall());
}

// The reads in this file see only applied records. Returns once those include every acknowledged
// write and every earlier write of this connection. With `needs_time`, they also include the
// current time if a key can expire.
Task<Status> WaitForCurrentData(ServerRequest& request, bool needs_time = false) {
  const ServedCopy* copy = request.context.copy;
  co_await request.session.replies.WaitUntilEmpty();
  Replicator& replicator = copy->replicator;
  const MonotonicTime deadline = request.context.runtime.Now() + kRoutingTimeout;
  bool lacks_time = false;
  while (request.context.runtime.Now() < deadline && !replicator.is_closing()) {
    lacks_time = false;
    if (replicator.role() == ServingRole::kPrimary) {
      const bool has_agreed_time = copy->store.RefreshLoggedTime().has_value();
      ReplyBarrier barrier =
          replicator.CreateBarrier(copy->store.GetPendingEnd(), /*has_writes=*/false);
      if (has_agreed_time) barrier.time_version = copy->store.clock().time_version();
      const auto wait_for_barrier = [&]() -> Task<Result<BarrierState>> {
        co_return co_await replicator.WaitForBarrier(barrier);
      };
      Runtime& runtime = request.context.runtime;
      const Result<BarrierState> state =
          co_await WithTimeout(runtime, deadline - runtime.Now(), wait_for_barrier());
      if (!state && copy->store.log().is_out_of_space()) {
        co_return MakeError(ErrorCode::kUnavailable,
                            "TRYAGAIN The disk has no space for the log of shard {}", copy->shard);
      }
      if (state == BarrierState::kPassed) {
        lacks_time =
            needs_time && !has_agreed_time && copy->store.GetStatistics().expiring_key_count > 0;
        if (!lacks_time) co_return {};
      }
    } else if (replicator.role() == ServingRole::kReplica) {
      if (co_await replicator.WaitForReadIndex()) co_return {};
    }
    co_await request.session.port.router.changed().WaitFor(50ms);
  }
  if (lacks_time) co_return MakeStoreError(MakeUnconfirmedClockError().error());
  if (!replicator.is_closing()) {
    CO_RETURN_IF_ERROR(CheckVoterDiskSpace(*request.context.cluster.view(), copy->shard));
  }
  co_return MakeShardDownError(*copy);
}

KeyNameCache& GetKeyNameCache(ClientContext& context) {
  std::unique_ptr<KeyNameCache>& names = context.copy->key_names;
  const uint64_t limit_bytes = context.node.memory_limit_bytes / kKeyNameMemoryDivisor;
  if (!names) {
    names = std::make_unique<KeyNameCache>(context.runtime, context.counters.client_memory,
                                           limit_bytes);
  }
  names->set_limit_bytes(limit_bytes);
  return *names;
}

Task<Result<ScanPage>> ReadPage(ServerRequest& request, const SlotSet& slots, uint64_t cursor,
                                uint64_t count) {
  if (const Status status = request.context.copy->migrator.CheckKeysAreKnown(slots); !status) {
    co_return MakeStoreError(status.error());
  }
  KeyNameCache* names = slots == SlotSet::All() ? &GetKeyNameCache(request.context) : nullptr;
  Result<ScanPage> page =
      co_await ScanKeys(request.context.copy->store, slots, cursor, count, names);
  if (!page) co_return MakeStoreError(page.error());
  co_return page;
}

// Calls `visit` with the matching names among about options.count keys from `cursor`, until it
// returns false. Returns the next cursor, or 0 at the end. Fails with kConflict if the shard's
// slots change meanwhile, because the visited keys may then cover only a part of a slot.
Task<Result<uint64_t>> VisitKeys(ServerRequest& request, SlotSet slots, uint64_t cursor,
                                 ScanOptions options,
                                 absl::FunctionRef<bool(std::string_view)> visit) {
  const Store& store = request.context.copy->store;
  const uint64_t ownership_version = store.ownership_version();
  do {
    const uint64_t count = std::min(options.count, kKeysPerStep);
    options.count -= count;
    CO_ASSIGN_OR_RETURN(const ScanPage page, co_await ReadPage(request, slots, cursor, count));
    if (store.ownership_version() != ownership_version) {
      co_return MakeError(ErrorCode::kConflict,
                          "ERR the slots of shard {} kept changing while its keys were listed",
                          request.context.copy->shard);
    }
    for (const ScannedKey& key : page.keys) {
      const bool has_type = options.type_name == GetTypeName(key.type);
      const bool is_undecided = key.type == kUncertainType && !has_type;
      if (options.type_name && !has_type && !is_undecided) continue;
      std::optional<bool> is_match = TryMatchGlob(options.pattern, key.name);
      if (!is_match) {
        CO_ASSIGN_OR_RETURN(is_match, co_await MatchGlob(request, options.pattern, key.name));
      }
      if (*is_match && is_undecided) {
        co_return MakeStoreError(MakeUncertainKeyError(ComputeSlot(key.name)).error());
      }
      if (*is_match && !visit(key.name)) co_return 0;
    }
    // Expired keys and keys of another type cost time too.
    CO_RETURN_IF_ERROR(co_await PaceLoop(request, count / 2));
    cursor = page.next_cursor;
  } while (cursor != 0 && options.count > 0);
  co_return cursor;
}

// VisitKeys, which calls `reset` and starts again at `cursor` when the shard's slots change.
Task<Result<uint64_t>> VisitKeysOfWholeSlots(ServerRequest& request, SlotSet slots, uint64_t cursor,
                                             ScanOptions options, absl::FunctionRef<void()> reset,
                                             absl::FunctionRef<bool(std::string_view)> visit) {
  for (int attempt = 1;; ++attempt) {
    Result<uint64_t> next_cursor = co_await RunUnlessDiskStalls(
        request.context.runtime, VisitKeys(request, slots, cursor, options, visit));
    if (next_cursor || next_cursor.error().code != ErrorCode::kConflict ||
        attempt == kMaxScanAttemptCount) {
      co_return next_cursor;
    }
    reset();
    CO_RETURN_IF_ERROR(co_await WaitForCurrentData(request));
  }
}

Result<uint64_t> ReadSlotVersion(const Store& store) {
  const Result<MigrationState> state = DecodeMigrationState(store.migration_state());
  if (!state) return MakeStoreError(state.error());
  return ComputeSlotVersion(store.owned_slots(), *state);
}

// Fails if the shard's slots have changed since `cursor` was issued.
Status CheckSlotVersion(const ServerRequest& request, const ScanCursor& cursor) {
  if (!cursor.slot_version) return {};
  ASSIGN_OR_RETURN(const uint64_t version, ReadSlotVersion(request.context.copy->store));
  if (version == *cursor.slot_version) return {};
  // With this code, GLIDE's cluster scan repeats the shard. Others would resend the same cursor.
  const bool is_glide = request.session.library_name.starts_with("Glide");
  return MakeError(ErrorCode::kConflict,
                   "{} the slots of shard {} have changed since this SCAN began, or its cursor is "
                   "of another shard; scan all shards again from cursor 0",
                   is_glide ? "CLUSTERDOWN" : "ERR", request.context.copy->shard);
}

// Writes an array of up to `max_count` keys. With a `cursor`, it is the reply of SCAN.
Task<Status> WriteMatchingKeys(ServerRequest& request, SlotSet slots, ScanOptions options,
                               std::optional<ScanCursor> cursor,
                               uint64_t max_count = kAllKeyCount) {
  CO_RETURN_IF_ERROR(co_await WaitForCurrentData(request));
  ScanCursor next_cursor = cursor.value_or(ScanCursor{});
  // Version 0.4 would take a cursor with a version for the end of the scan.
  if (cursor && !cursor->slot_version && request.context.cluster.view()->IsFormatLevel5Enabled()) {
    CO_ASSIGN_OR_RETURN(next_cursor.slot_version, ReadSlotVersion(request.context.copy->store));
  }
  ReplyWriter& reply = request.reply;
  const size_t offset = reply.size();
  uint64_t key_count = 0;
  const auto write_name = [&](std::string_view name) {
    if (key_count == max_count) return false;
    reply.WriteBulkString(name);
    return ++key_count < max_count;
  };
  const auto discard_names = [&] {
    reply.Truncate(offset);
    key_count = 0;
  };
  CO_ASSIGN_OR_RETURN(next_cursor.position,
                      co_await VisitKeysOfWholeSlots(request, slots, next_cursor.position, options,
                                                     discard_names, write_name));
  const size_t header_offset = reply.size();
  if (cursor) {
    CO_RETURN_IF_ERROR(CheckSlotVersion(request, *cursor));
    reply.WriteArrayHeader(2);
    reply.WriteBulkString(fmt::to_string(EncodeScanCursor(next_cursor)));
  }
  reply.WriteArrayHeader(key_count);
  co_await reply.MoveHeader(request.context.runtime, header_offset, offset);
  co_return {};
}

Task<Status> WriteKeyCount(ServerRequest& request, SlotSet slots) {
  CO_RETURN_IF_ERROR(co_await WaitForCurrentData(request, /*needs_time=*/true));
  ServedCopy& copy = *request.context.copy;
  // It waits for the rest of a partly applied batch, which may need the disk.
  const auto count_known_keys = [&]() -> Task<Result<uint64_t>> {
    CO_RETURN_IF_ERROR(copy.migrator.CheckKeysAreKnown(slots));
    CO_ASSIGN_OR_RETURN(const uint64_t count, co_await CountLiveKeys(copy.store, slots));
    CO_RETURN_IF_ERROR(copy.migrator.CheckKeysAreKnown(slots));
    co_return count;
  };
  const auto count_keys = [&]() -> Task<Result<uint64_t>> {
    const Result<uint64_t> count = co_await count_known_keys();
    co_return count ? count : MakeStoreError(count.error());
  };
  CO_ASSIGN_OR_RETURN(const uint64_t key_count,
                      co_await RunUnlessDiskStalls(request.context.runtime, count_keys()));
  request.reply.WriteInteger(key_count);
  co_return {};
}

Task<Status> HandleDatabaseSize(ServerRequest& request) {
  return WriteKeyCount(request, SlotSet::All());
}

Task<Status> HandleScan(ServerRequest& request) {
  CO_ASSIGN_OR_RETURN(const uint64_t encoded_cursor, ParseScanCursor(request.arguments[1]));
  CO_ASSIGN_OR_RETURN(const ScanCursor cursor, DecodeScanCursor(encoded_cursor));
  const Result<ScanOptions> parsed = ParseScanOptions(request.arguments.subspan(2), std::nullopt);
  if (!parsed) co_return ConvertToReply(parsed.error());
  ScanOptions options = *parsed;
  options.count = std::min(options.count, kMaxScanKeyCount);
  if (GetKeyNameCache(request.context).IsReadingAhead(cursor.position)) {
    // A smaller page would only add round trips. COUNT is a hint.
    options.count = kMaxScanKeyCount;
  }
  co_return co_await WriteMatchingKeys(request, SlotSet::All(), options, cursor);
}

Task<Status> HandleKeys(ServerRequest& request) {
  return WriteMatchingKeys(request, SlotSet::All(),
                           {.pattern = request.arguments[1], .count = kAllKeyCount}, std::nullopt);
}

// Selects a slot with a probability proportional to its key count.
SlotId SelectRandomSlot(const Store& store, uint64_t random_bits) {
  uint64_t rank = random_bits % std::max<uint64_t>(store.CountKeysIn(SlotSet::All()), 1);
  SlotId slot;
  for (uint16_t width = kSlotCount / 2; width > 0; width /= 2) {
    const SlotId last_slot{static_cast<uint16_t>(slot.value + width - 1)};
    const uint64_t count = store.CountKeysIn(SlotSet(slot, last_slot));
    if (rank < count) continue;
    rank -= count;
    slot.value += width;
  }
  return slot;
}

Task<Status> HandleRandomKey(ServerRequest& request) {
  // Each name may need a disk read. One name alone would favor the keys that follow large gaps.
  constexpr uint64_t kSampleSize = 4;
  CO_RETURN_IF_ERROR(co_await WaitForCurrentData(request));
  Runtime& runtime = request.context.runtime;
  const SlotId slot = SelectRandomSlot(request.context.copy->store, runtime.GetRandom());
  const uint64_t slot_cursor = uint64_t{slot.value} << 32;
  const uint64_t position = AlignDown(runtime.GetRandom() >> 32, kScanCursorAlignment);
  std::vector<std::string> names;
  const auto add_name = [&](std::string_view name) {
    if (std::ranges::find(names, name) == names.end()) names.emplace_back(name);
    return names.size() < kSampleSize;
  };
  const auto discard_names = [&] { names.clear(); };
  // The sample wraps around at the end of the slot.
  for (const uint64_t cursor : {slot_cursor | position, slot_cursor}) {
    if (names.size() == kSampleSize) break;
    CO_RETURN_IF_ERROR(co_await VisitKeysOfWholeSlots(request, SlotSet(slot), cursor,
                                                      {.count = kSampleSize - names.size()},
                                                      discard_names, add_name));
  }
  // The sampled keys may have expired, and so may all keys of the slot.
  for (const SlotSet& slots : {SlotSet(slot), SlotSet::All()}) {
    if (!names.empty()) break;
    CO_RETURN_IF_ERROR(co_await VisitKeysOfWholeSlots(request, slots, 0, {.count = kAllKeyCount},
                                                      discard_names, add_name));
  }
  if (names.empty()) {
    request.reply.WriteNull();
  } else {
    request.reply.WriteBulkString(names[runtime.GetRandom() % names.size()]);
  }
  co_return {};
}

Task<Status> WaitForPrimaryRole(Runtime& runtime, const ServedCopy& copy) {
  const MonotonicTime deadline = runtime.Now() + kRoutingTimeout;
  while (copy.replicator.role() != ServingRole::kPrimary) {
    if (copy.replicator.FindPrimary() != nullptr) {
      co_return MakeError(ErrorCode::kConflict,
                          "READONLY You can't write against a read only replica.");
    }
    if (!co_await copy.replicator.role_changed().Wait(deadline)) co_return MakeShardDownError(copy);
  }
  co_return {};
}

Task<Status> HandleFlush(ServerRequest& request) {
  const ServedCopy* copy = request.context.copy;
  const std::string_view option = request.arguments.size() > 1 ? request.arguments[1] : "sync";
  if (request.arguments.size() > 2 || !(IsKeyword(option, "sync") || IsKeyword(option, "async"))) {
    co_return MakeUserError(kSyntaxError);
  }
  Result<LogAddress> address;
  // A handover can interrupt the wait for running transactions. Nothing is deleted then.
  do {
    CO_RETURN_IF_ERROR(co_await WaitForPrimaryRole(request.context.runtime, *copy));
    address =
        co_await copy->store.DeleteAllKeys([copy] { return copy->migrator.CheckSlotsAreKnown(); });
  } while (!address && copy->replicator.role() != ServingRole::kPrimary);
  if (!address) co_return MakeStoreError(address.error());
  request.condition = {.barrier = copy->replicator.CreateBarrier(*address, /*has_writes=*/true),
                       .kind = ReplyCondition::kWrite};
  request.reply.WriteOk();
  co_return {};
}

Result<SlotId> ParseSlot(std::string_view argument, std::string_view range_error) {
  ASSIGN_OR_RETURN(const int64_t slot, ParseIntegerArgument(argument));
  if (slot < 0 || slot >= kSlotCount) return MakeUserError(range_error);
  return SlotId{static_cast<uint16_t>(slot)};
}

Task<Status> HandleCountKeysInSlot(ServerRequest& request) {
  CO_ASSIGN_OR_RETURN(const SlotId slot, ParseSlot(request.arguments[2], "ERR Invalid slot"));
  co_return co_await WriteKeyCount(request, SlotSet(slot));
}

Task<Status> HandleGetKeysInSlot(ServerRequest& request) {
  constexpr std::string_view kRangeError = "ERR Invalid slot or number of keys";
  CO_ASSIGN_OR_RETURN(const SlotId slot, ParseSlot(request.arguments[2], kRangeError));
  CO_ASSIGN_OR_RETURN(const auto count, ParseCountArgument(request.arguments[3], 0, kRangeError));
  co_return co_await WriteMatchingKeys(request, SlotSet(slot), {.count = kAllKeyCount},
                                       std::nullopt, count);
}

// An empty reply would look like an empty cluster, and tools would add a total of the cluster to
// the replies of the shards.
Task<Status> RefuseOnSeedPort(ServerRequest& request) {
  const bool is_flush = (request.command->flags & CommandFlag::kWrite) != 0;
  co_return MakeUserError(fmt::format(
      "ERR '{}' applies to one shard, and this is a seed port, which has none; {}",
      request.command->name,
      is_flush
          ? "`pinkv flush --yes` deletes the keys of all shards"
          : "send it to the primaries in CLUSTER SLOTS, or see `pinkv status` for key counts"));
}

template <ServerHandler Handler>
Task<Status> RequireCopy(ServerRequest& request) {
  return request.context.copy != nullptr ? Handler(request) : RefuseOnSeedPort(request);
}

constexpr uint32_t kReadFlags = CommandFlag::kReadOnly | CommandFlag::kNoMulti;
constexpr uint32_t kWriteFlags = CommandFlag::kWrite | CommandFlag::kNoMulti;
constexpr uint32_t kSlotFlags = CommandFlag::kStale | CommandFlag::kNoMulti;
constexpr uint32_t kDangerous = AclCategory::kKeyspace | AclCategory::kDangerous;

constexpr ServerCommand kCommands[] = {
    {"dbsize", 1, kReadFlags | CommandFlag::kFast, AclCategory::kKeyspace,
     RequireCopy<HandleDatabaseSize>},
    {"scan", -2, kReadFlags, AclCategory::kKeyspace, RequireCopy<HandleScan>},
    {"keys", 2, kReadFlags, kDangerous, RequireCopy<HandleKeys>},
    {"randomkey", 1, kReadFlags, AclCategory::kKeyspace, RequireCopy<HandleRandomKey>},
    {"flushall", -1, kWriteFlags, kDangerous, RequireCopy<HandleFlush>},
    {"flushdb", -1, kWriteFlags, kDangerous, RequireCopy<HandleFlush>},
    {"cluster|countkeysinslot", 3, kSlotFlags, 0, RequireCopy<HandleCountKeysInSlot>},
    {"cluster|getkeysinslot", 4, kSlotFlags, 0, RequireCopy<HandleGetKeysInSlot>},
};

}  // namespace

std::span<const ServerCommand> GetKeyspaceCommands() { return kCommands; }

}  // namespace pinkv
