#include "tools/feed/target_writer.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include "base/logging.h"
#include "base/slot_ranges.h"
#include "runtime/async/combinators.h"
#include "streaming/changes/redis_commands.h"

namespace pinkv {
namespace {

// The kinds of scripts.
constexpr char kUpdateKind = 'u';
constexpr char kLoadKind = 'l';
constexpr char kClearKind = 'c';  // Deletes some keys of a cluster's slot.
constexpr char kVerifyKind = 'v';
constexpr char kRemoveKind = 'r';  // Deletes the position key.

constexpr std::string_view kAbsentPosition = "-";
// The first element of a script's result.
enum class Outcome : uint8_t { kDone, kWrongPosition, kCommandFailed, kHasMoreKeys };

// KEYS[1] is the position key. KEYS[2] never exists, so a cluster refuses the script while the slot
// migrates, and the script may use any key of that slot. ARGV has the kind, the expected and the
// next position, and then each command after its size, which is negative if its key must exist.
//
// The position has the suffix "!" unless every command has succeeded. A repetition of such a script
// therefore finds a wrong position, and does not hide the failure. A clear is repeated until the
// slot is empty, and only then advances the position.
//
// The target's PFCOUNT caches its result in the header of a HyperLogLog. The update of a dense one,
// which has 12,304 bytes, may lack the header's page, so the script marks that result as outdated.
constexpr std::string_view kScriptBody = R"(
local call, try, arguments = redis.call, redis.pcall, ARGV
local kind, expected, position = ARGV[1], ARGV[2], ARGV[3]
local current = call('GET', KEYS[1]) or '-'
if expected ~= '' and current ~= expected then
  return {current == position and kind ~= 'r' and 0 or 1}
end
if kind == 'v' then return {0} end
count_write()
local reply = kind == 'r' and try('DEL', KEYS[1]) or
              try('SET', KEYS[1], kind == 'c' and current or position .. '!')
if type(reply) == 'table' and reply.err then return reply end
if kind == 'r' then return {0} end
if kind == 'c' then
  local keys = call('CLUSTER', 'GETKEYSINSLOT', ARGV[4], 1000)
  for _, key in ipairs(keys) do
    if key ~= KEYS[1] and key ~= ARGV[5] and key ~= ARGV[6] then
      count_write()
      call('UNLINK', key)
    end
  end
  if #keys == 1000 then return {3} end
  count_write()
  call('SET', KEYS[1], position)
  return {0}
end
local function invalidate_cardinality(key)
  local header = call('GETRANGE', key, 0, 15)
  if header:sub(1, 5) ~= 'HYLL\0' or header:byte(16) >= 128 then return end
  count_write()
  call('SETBIT', key, 120, 1)
end
local result, index, count = {0}, 4, #arguments
while index <= count do
  local size, first = arguments[index] + 0, index + 1
  index = first + (size < 0 and -size or size)
  local name = arguments[first]
  local key = arguments[name == 'XGROUP' and first + 2 or first + 1]
  reply = size > 0 or call('EXISTS', key) == 1
  if reply then
    count_write()
    reply = try(unpack(arguments, first, index - 1))
  end
  if size < 0 and name == 'SETRANGE' and reply == 12304 then invalidate_cardinality(key) end
  if not reply or type(reply) == 'table' and (reply.err or name == 'XCLAIM' and #reply == 0) then
    if kind == 'l' then return {2, key, name, reply.err or 'the entry is missing'} end
    if result[#result] ~= key then result[#result + 1] = key end
  end
end
if #result == 1 then
  count_write()
  call('SET', KEYS[1], position)
end
return result
)";

// A script blocks its server for a few milliseconds.
constexpr size_t kMaxScriptBytes = 256 * kKiB;
constexpr size_t kMaxScriptArgumentCount = 16384;
// The size of Lua's stack limits `unpack`.
constexpr size_t kMaxCommandArgumentCount = 7900;
constexpr size_t kMinRoundBytes = 2 * kMiB;
constexpr size_t kMaxQueuedBytes = 16 * kMiB;
constexpr size_t kSendBytes = 64 * kKiB;

const std::string& GetScript() {
  static const std::string kScript = fmt::format("{}{}", kCountWriteFunction, kScriptBody);
  return kScript;
}

const std::string& GetScriptDigest() {
  static const std::string kDigest = [] {
    std::string digest(SHA_DIGEST_LENGTH, '\0');
    SHA1(reinterpret_cast<const uint8_t*>(GetScript().data()), GetScript().size(),
         reinterpret_cast<uint8_t*>(digest.data()));
    return absl::BytesToHexString(digest);
  }();
  return kDigest;
}

void AppendBulkString(std::string& output, std::string_view bytes) {
  const fmt::format_int size(bytes.size());
  output += '$';
  output.append(size.data(), size.size()).append("\r\n").append(bytes).append("\r\n");
}

}  // namespace

TargetWriter::TargetWriter(RedisCluster& cluster, TargetFeatures features, uint64_t run_id)
    : cluster_(cluster),
      features_(features),
      run_id_(run_id),
      connections_(cluster, {"SCRIPT", "LOAD", GetScript()}),
      slots_(kSlotCount),
      changed_(cluster.runtime()),
      scope_(cluster.runtime()) {
  for (size_t tag = 0, named_count = 0; named_count < kSlotCount; ++tag) {
    std::string& key = slots_[ComputeSlot(fmt::format_int(tag).c_str()).value].position_key;
    if (!key.empty()) continue;
    key = fmt::format("pinkv-export:{{{}}}", tag);
    ++named_count;
  }
  scope_.Spawn(SendScripts());
}

void TargetWriter::AddChange(const changes::Change& change) {
  const TargetSlot& slot = slots_[change.slot.value];
  // An import from the target of an unfinished export has brought such keys along.
  if (!slot.is_synced || change.key == slot.position_key || change.key == kExportStateKey ||
      change.key == kExportFinishKey) {
    return;
  }
  ++change_count_;
  if (change.operation == changes::Operation::kRename)
    renames_.emplace_back(change.value, change.key);
  // The target has usually expired the same fields already, and perhaps their key with them.
  const bool needs_key = mode_ == Mode::kUpdate && !change.is_fill && !change.is_expiry &&
                         !ReplacesKey(change.operation);
  const auto add_command = [&](std::span<const std::string_view> arguments) {
    if (arguments.size() <= kMaxCommandArgumentCount) {
      AddCommand(change.slot, arguments, needs_key);
    } else if (status_) {
      status_ = MakeError(ErrorCode::kLimitExceeded,
                          "the stream {:?} has an entry with {} fields, but an export allows {}",
                          change.key, change.members.size(), (kMaxCommandArgumentCount - 3) / 2);
    }
  };
  VisitRedisCommands(change, add_command, features_.has_stream_counters);
}

void TargetWriter::AddCommand(SlotId slot, std::span<const std::string_view> arguments,
                              bool needs_key) {
  const char kind = mode_ == Mode::kUpdate ? kUpdateKind : kLoadKind;
  std::list<Script>& scripts = slots_[slot.value].scripts;
  const auto has_room = [&](const Script& script) {
    return script.kind == kind && script.next_position.empty() &&
           script.arguments.size() < kMaxScriptBytes &&
           script.argument_count < kMaxScriptArgumentCount;
  };
  Script& script =
      !scripts.empty() && has_room(scripts.back()) ? scripts.back() : AddScript(slot, kind);
  const size_t initial_size = script.arguments.size();
  const auto size = static_cast<int64_t>(arguments.size());
  AppendBulkString(script.arguments, fmt::format_int(needs_key ? -size : size).c_str());
  for (const std::string_view argument : arguments) AppendBulkString(script.arguments, argument);
  script.argument_count += 1 + arguments.size();
  queued_bytes_ += script.arguments.size() - initial_size;
}

TargetWriter::Script& TargetWriter::AddScript(SlotId slot, char kind) {
  ++script_count_;
  return slots_[slot.value].scripts.emplace_back(kind);
}

void TargetWriter::DropFirstScript(TargetSlot& slot) {
  --script_count_;
  queued_bytes_ -= slot.scripts.front().arguments.size();
  slot.scripts.pop_front();
}

bool TargetWriter::HasCapacity() const { return queued_bytes_ < kMaxQueuedBytes; }

Task<Status> TargetWriter::WaitForCapacity() {
  changed_.NotifyAll();
  co_await cluster_.runtime().Yield();
  while (status_ && !HasCapacity()) co_await changed_.Wait();
  co_return status_;
}

Task<Status> TargetWriter::Flush() {
  is_flushing_ = true;
  changed_.NotifyAll();
  while (status_ && script_count_ > 0) co_await changed_.Wait();
  is_flushing_ = false;
  co_return status_;
}

Task<Status> TargetWriter::ResetSlots(SlotSet slots,
                                      std::function<Task<Status>()> check_ownership) {
  CO_RETURN_IF_ERROR(co_await Flush());
  for (const SlotId slot : slots.ToVector()) {
    slots_[slot.value].is_synced = true;
    slots_[slot.value].position.clear();
  }
  // A server that gets a new position has nothing of the old history after it.
  CO_RETURN_IF_ERROR(co_await RunOnSlots(slots, kLoadKind));
  CO_RETURN_IF_ERROR(co_await check_ownership());
  if (features_.is_cluster) co_return co_await RunOnSlots(slots, kClearKind);
  co_return co_await DeleteScannedKeys(slots);
}

Task<Status> TargetWriter::DeleteScannedKeys(SlotSet slots) {
  TargetConnections scanner(cluster_);
  // A cursor is valid only on its server, so each attempt starts anew.
  CO_RETURN_IF_ERROR(co_await scanner.Retry([&]() -> Task<Status> {
    std::string cursor = "0";
    do {
      CO_ASSIGN_OR_RETURN(const ReplyView page,
                          co_await scanner.Call("", {"SCAN", cursor, "COUNT", "5000"}));
      if (page.size() != 2) co_return MakeError(ErrorCode::kMalformed, "SCAN: {}", page.ToString());
      cursor = page[0].text();
      for (const ReplyView key : page[1]) {
        const SlotId slot = ComputeSlot(key.text());
        if (!slots.Contains(slot)) continue;
        AddChange({.operation = changes::Operation::kDelete, .slot = slot, .key = key.text()});
      }
      CO_RETURN_IF_ERROR(co_await WaitForCapacity());
    } while (cursor != "0");
    co_return {};
  }));
  co_return co_await Flush();
}

// Their queued scripts do no harm, because a reset follows them.
void TargetWriter::SuspendSlots(const SlotSet& slots) {
  for (const SlotId slot : slots.ToVector()) slots_[slot.value].is_synced = false;
}

SlotSet TargetWriter::ListUnsyncedSlots() const {
  std::vector<SlotRange> ranges;
  for (uint16_t slot = 0; slot < kSlotCount; ++slot) {
    if (!slots_[slot].is_synced) ranges.push_back({SlotId{slot}, SlotId{slot}});
  }
  return UniteSlotRanges(ranges);
}

std::set<std::string> TargetWriter::TakeInvalidKeys() {
  for (auto& [source, destination] : std::exchange(renames_, {})) {
    if (invalid_keys_.contains(source)) invalid_keys_.insert(std::move(destination));
  }
  return std::exchange(invalid_keys_, {});
}

Task<Status> TargetWriter::VerifyPositions() {
  verified_failure_count_ = connections_.failure_count();
  return RunOnSlots(SlotSet::All(), kVerifyKind);
}

Task<Status> TargetWriter::RemovePositions() { return RunOnSlots(SlotSet::All(), kRemoveKind); }

Task<Status> TargetWriter::RunOnSlots(SlotSet slots, char kind) {
  for (const SlotId slot : slots.ToVector()) {
    if (slots_[slot.value].is_synced) AddScript(slot, kind);
  }
  co_return co_await Flush();
}

Task<> TargetWriter::SendScripts() {
  while (status_) {
    if (script_count_ > 0 && (is_flushing_ || queued_bytes_ >= kMinRoundBytes)) {
      const Status status = co_await connections_.Retry([this] { return SendRound(); });
      if (status_) status_ = status;
      changed_.NotifyAll();
    } else {
      co_await changed_.Wait();
    }
  }
}

Task<Status> TargetWriter::SendRound() {
  CO_ASSIGN_OR_RETURN(const RedisTopology* topology, co_await connections_.GetTopology());
  // The other primaries' scripts complete, so that fewer have an unknown outcome.
  Status status;
  const auto send = [&](size_t index) -> Task<Status> {
    const Status result = co_await SendToPrimary(topology->shards[index]);
    if (!result && (status || IsTransientError(status.error()))) status = result;
    co_return {};
  };
  const size_t shard_count = topology->shards.size();
  CO_RETURN_IF_ERROR(co_await RunConcurrently(cluster_.runtime(), shard_count, shard_count, send));
  co_return status;
}

Task<Status> TargetWriter::SendToPrimary(const RedisShard& shard) {
  std::vector<SlotId> sent_slots = shard.slots.ToVector();
  std::erase_if(sent_slots, [&](SlotId slot) { return slots_[slot.value].scripts.empty(); });
  if (sent_slots.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(RedisConnection * connection, co_await connections_.Connect(shard.primary));
  std::string requests;
  for (const SlotId slot : sent_slots) {
    AppendScript(requests, slot);
    if (requests.size() < kSendBytes && slot != sent_slots.back()) continue;
    connection->SendEncoded(requests);
    requests.clear();
  }
  Status status;
  for (const SlotId slot : sent_slots) {
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await connection->ReceiveReply());
    const Status result = CheckTargetReply(reply);
    if (result) {
      CO_RETURN_IF_ERROR(HandleResult(slots_[slot.value], reply));
      if (HasCapacity()) changed_.NotifyAll();
      continue;
    }
    status = MakeError(result.error().code, "{}: {}", shard.primary.ToString(), result.error());
    if (!IsTransientError(status.error())) break;
  }
  co_return status;
}

void TargetWriter::AppendScript(std::string& output, SlotId id) {
  TargetSlot& slot = slots_[id.value];
  Script& script = slot.scripts.front();
  const bool is_clear = script.kind == kClearKind;
  if (script.next_position.empty()) {
    script.next_position = script.kind == kRemoveKind ? std::string(kAbsentPosition)
                           : script.kind == kVerifyKind
                               ? slot.position
                               : fmt::format("{:x}.{:x}", run_id_, ++position_count_);
  }
  const std::string absent_key = slot.position_key + ":absent";
  const std::string_view arguments[] = {"EVALSHA",         GetScriptDigest(),   "2",
                                        slot.position_key, absent_key,          {&script.kind, 1},
                                        slot.position,     script.next_position};
  fmt::format_to(std::back_inserter(output), "*{}\r\n",
                 std::size(arguments) + (is_clear ? 3 : script.argument_count));
  for (const std::string_view argument : arguments) AppendBulkString(output, argument);
  output += script.arguments;
  if (!is_clear) return;
  AppendBulkString(output, fmt::format_int(id.value).c_str());
  AppendBulkString(output, kExportStateKey);
  AppendBulkString(output, kExportFinishKey);
}

Status TargetWriter::HandleResult(TargetSlot& slot, ReplyView result) {
  const auto outcome = static_cast<Outcome>(result.size() > 0 ? result[0].integer() : -1);
  if (outcome == Outcome::kHasMoreKeys) return {};
  if (outcome == Outcome::kWrongPosition) {
    slot.is_synced = false;
    while (!slot.scripts.empty()) DropFirstScript(slot);
    return {};
  }
  if (outcome == Outcome::kCommandFailed && result.size() == 4) {
    return MakeError(ErrorCode::kUserError, "the target refuses {} for the key {:?}: {}",
                     result[2].text(), result[1].text(), result[3].text());
  }
  if (outcome != Outcome::kDone) {
    return MakeError(ErrorCode::kMalformed, "the script has returned {}", result.ToString());
  }
  slot.position = slot.scripts.front().next_position + (result.size() > 1 ? "!" : "");
  for (auto key = ++result.begin(); key != result.end(); ++key)
    invalid_keys_.emplace((*key).text());
  DropFirstScript(slot);
  return {};
}

}  // namespace pinkv
