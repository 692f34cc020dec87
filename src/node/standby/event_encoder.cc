#include "node/standby/event_encoder.h"

#include <algorithm>
#include <vector>

#include "server/following/source_transactions.h"
#include "streaming/changes/redis_commands.h"

namespace pinkv::standby {
namespace {

// The earliest one that a following slot stores.
constexpr std::string_view kTemporaryDeadline = "2";

constexpr size_t kClaimIdIndex = 5;  // Among the arguments of XCLAIM.
// Of one command.
constexpr size_t kMaxClaimIdCount = 4096;

void AppendWords(std::string& output, std::initializer_list<std::string_view> arguments) {
  following::AppendCommand(output, arguments);
}

// A copied stream may have a pending entry whose stream entry is deleted.
void AppendClaim(std::string& output, std::vector<std::string_view> arguments) {
  arguments.emplace_back("DELETED");
  following::AppendCommand(output, arguments);
}

// HSET and HPEXPIREAT would change each field twice, which can exceed the limit of a transaction.
void AppendFields(std::string& output, const changes::Change& change) {
  for (std::span<const CollectionMember> fields = change.members; !fields.empty();) {
    const UnixMillis expiry = fields[0].expiry;
    const auto has_other_expiry = [&](const auto& field) { return field.expiry != expiry; };
    const size_t count = std::ranges::find_if(fields, has_other_expiry) - fields.begin();
    const std::string deadline = std::to_string(GetDeadline(expiry));
    const std::string count_text = std::to_string(count);
    std::vector<std::string_view> arguments{"HSET", change.key};
    if (expiry != kNoExpiry) {
      arguments = {"HSETEX", change.key, "PXAT", deadline, "FIELDS", count_text};
    }
    for (const CollectionMember& field : fields.first(count)) {
      arguments.insert(arguments.end(), {field.name, field.value});
    }
    following::AppendCommand(output, arguments);
    fields = fields.subspan(count);
  }
}

void AppendChange(std::string& output, const changes::Change& change) {
  if (change.operation == changes::Operation::kAddMembers && change.type == ValueType::kHash) {
    return AppendFields(output, change);
  }
  VisitRedisCommands(change, [&](std::span<const std::string_view> arguments) {
    if (change.operation != changes::Operation::kSetPending) {
      return following::AppendCommand(output, arguments);
    }
    AppendClaim(output, {arguments.begin(), arguments.end()});
  });
}

// The lowest number whose text is in `slot`.
uint32_t GetHashTag(SlotId slot) {
  static const std::vector<uint32_t> kTags = [] {
    std::vector<uint32_t> tags(kSlotCount);
    for (uint32_t number = 1, missing_count = kSlotCount; missing_count > 0; ++number) {
      uint32_t& tag = tags[ComputeSlot(std::to_string(number)).value];
      if (tag != 0) continue;
      tag = number;
      --missing_count;
    }
    return tags;
  }();
  return kTags[slot.value];
}

}  // namespace

void EventEncoder::OpenSlot::AddClaim(const changes::Change& change) {
  VisitRedisCommands(change, [&](std::span<const std::string_view> words) {
    std::vector<std::string> arguments(words.begin(), words.end());
    arguments.erase(arguments.begin() + kClaimIdIndex);
    if (arguments != claim.arguments || claim.ids.size() == kMaxClaimIdCount) EndClaim();
    claim.arguments = std::move(arguments);
    claim.ids.emplace_back(words[kClaimIdIndex]);
  });
}

void EventEncoder::OpenSlot::EndClaim() {
  if (claim.ids.empty()) return;
  std::vector<std::string_view> arguments(claim.arguments.begin(), claim.arguments.end());
  arguments.insert(arguments.begin() + kClaimIdIndex, claim.ids.begin(), claim.ids.end());
  AppendClaim(commands, std::move(arguments));
  claim = {};
}

void EventEncoder::AddChange(const changes::Change& change) {
  OpenSlot& open = open_slots_[change.slot];
  if (change.operation == changes::Operation::kSetPending && !change.is_fill) {
    return open.AddClaim(change);
  }
  open.EndClaim();
  if (change.is_fill || change.operation == changes::Operation::kCreate) {
    AddFill(open, change);
  } else {
    AppendChange(open.commands, change);
  }
}

void EventEncoder::AddFill(OpenSlot& open, changes::Change change) {
  std::string commands;
  std::string& name = open.temporary_names[std::string(change.key)];
  if (change.operation == changes::Operation::kCreate) {
    name = fmt::format("pinkv-standby:{{{}}}:{:x}:{}", GetHashTag(change.slot), archive_id_,
                       open.creation_count++);
    AppendWords(commands, {"DEL", name});
    AppendWords(open.commands, {"RENAME", name, change.key});
    AppendWords(open.commands, {"PERSIST", change.key});
  }
  change.key = name;
  AppendChange(commands, change);
  AppendWords(commands, {"PEXPIREAT", name, kTemporaryDeadline});
  AddTransaction(change.slot, commands, {});
}

Task<Status> EventEncoder::WaitForCapacity() {
  if (is_full()) co_return co_await apply_batches_();
  co_return {};
}

void EventEncoder::EndEvent(std::string_view position, const SlotSet& omitted_slots) {
  for (auto& [slot, open] : open_slots_) {
    open.EndClaim();
    if (!omitted_slots.Contains(slot)) AddTransaction(slot, open.commands, position);
  }
  open_slots_.clear();
}

void EventEncoder::AddPosition(SlotId slot, std::string_view position) {
  AddTransaction(slot, {}, position);
}

EventEncoder::Batches EventEncoder::TakeBatches() {
  batch_bytes_ = 0;
  return std::exchange(batches_, {});
}

void EventEncoder::AddTransaction(SlotId slot, std::string_view commands,
                                  std::string_view position) {
  std::string& batch = batches_[slot];
  batch += commands;
  following::AppendTransactionEnd(batch, position);
  batch_bytes_ += commands.size() + position.size();
}

}  // namespace pinkv::standby
