#include "tools/feed/change_json.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <cmath>

#include "server/resp/numbers.h"
#include "streaming/changes/redis_commands.h"

namespace pinkv {
namespace {

using changes::Change;
using changes::Operation;

// Of the character that starts the non-ASCII `bytes`, or 0 if that is not valid UTF-8.
size_t MeasureCharacter(std::string_view bytes) {
  const auto first = static_cast<uint8_t>(bytes[0]);
  const size_t size = first >= 0xf0 ? 4 : first >= 0xe0 ? 3 : 2;
  if (first < 0xc2 || first > 0xf4 || bytes.size() < size) return 0;
  uint32_t code = first & (0x7f >> size);
  for (const char byte : bytes.substr(1, size - 1)) {
    if ((byte & 0xc0) != 0x80) return 0;
    code = code << 6 | (byte & 0x3f);
  }
  const bool is_overlong = code < (size == 4 ? 0x10000 : size == 3 ? 0x800 : 0x80);
  const bool is_surrogate = code >= 0xd800 && code < 0xe000;
  return is_overlong || is_surrogate || code > 0x10ffff ? 0 : size;
}

bool NeedsInspection(char byte) {
  return static_cast<int8_t>(byte) < 0x20 || byte == '"' || byte == '\\';
}

// Returns false if `bytes` are not valid UTF-8.
bool AppendEscaped(std::string& output, std::string_view bytes) {
  while (true) {
    size_t size = std::ranges::find_if(bytes, NeedsInspection) - bytes.begin();
    output.append(bytes, 0, size);
    bytes.remove_prefix(size);
    if (bytes.empty()) return true;
    const auto byte = static_cast<uint8_t>(bytes[0]);
    size = byte < 0x80 ? 1 : MeasureCharacter(bytes);
    if (size == 0) return false;
    if (byte < 0x20) {
      fmt::format_to(std::back_inserter(output), "\\u{:04x}", byte);
    } else {
      output.append(byte < 0x80 ? "\\" : "").append(bytes, 0, size);
    }
    bytes.remove_prefix(size);
  }
}

// Writes the members of one JSON object, which its destructor closes.
class ObjectWriter {
 public:
  explicit ObjectWriter(std::string& output) : output_(output) {}
  ObjectWriter(const ObjectWriter&) = delete;
  ObjectWriter& operator=(const ObjectWriter&) = delete;
  ~ObjectWriter() { output_ += '}'; }

  // The caller appends the value.
  std::string& BeginMember(std::string_view name) {
    output_ += std::exchange(is_empty_, false) ? "{\"" : ",\"";
    return output_.append(name).append("\":");
  }
  ObjectWriter& AddBytes(std::string_view name, std::string_view bytes) {
    AppendJsonBytes(BeginMember(name), bytes);
    return *this;
  }
  ObjectWriter& AddNumber(std::string_view name, std::integral auto number) {
    const fmt::format_int text(number);
    BeginMember(name).append(text.data(), text.size());
    return *this;
  }
  ObjectWriter& AddNumberOrNull(std::string_view name, int64_t number, int64_t null_number) {
    if (number != null_number) return AddNumber(name, number);
    BeginMember(name) += "null";
    return *this;
  }
  ObjectWriter& AddId(std::string_view name, StreamId id) {
    return AddBytes(name, changes::FormatStreamId(id));
  }

 private:
  std::string& output_;
  bool is_empty_ = true;
};

void AppendArray(std::string& output, const auto& elements, auto append_element) {
  output += '[';
  for (bool is_first = true; const auto& element : elements) {
    if (!std::exchange(is_first, false)) output += ',';
    append_element(element);
  }
  output += ']';
}

void AppendMember(std::string& output, const Change& change, const CollectionMember& member) {
  if (change.type == ValueType::kList) return AppendJsonBytes(output, member.value);
  if (change.type == ValueType::kSet || change.operation == Operation::kRemoveMembers) {
    return AppendJsonBytes(output, member.name);
  }
  ObjectWriter object(output);
  if (change.type == ValueType::kSortedSet) {
    DoubleBuffer buffer;
    const std::string_view score = FormatDouble(member.score, buffer);
    object.AddBytes("member", member.name);
    std::isinf(member.score) ? void(object.AddBytes("score", score))
                             : void(object.BeginMember("score") += score);
    return;
  }
  object.AddBytes("field", member.name).AddBytes("value", member.value);
  if (member.expiry != kNoExpiry) object.AddNumber("deadline", GetDeadline(member.expiry));
}

void AppendMembers(std::string& output, const Change& change) {
  AppendArray(output, change.members,
              [&](const CollectionMember& member) { AppendMember(output, change, member); });
}

void AppendStreamResult(std::string& output, const Change& change) {
  using enum Operation;
  const changes::StreamChange& stream = change.stream;
  const Operation operation = change.operation;
  ObjectWriter object(output);
  if (operation >= kCreateGroup) object.AddBytes("group", stream.group);
  switch (operation) {
    case kAddEntry:
      return AppendMembers(object.AddId("id", stream.id).BeginMember("fields"), change);
    case kTrimEntries:
      stream.id == kMinStreamId ? void(object.BeginMember("min_id") += "null")
                                : void(object.AddId("min_id", stream.id));
      break;
    case kSetLastId:
      object.AddId("id", stream.id).AddId("max_deleted_id", stream.max_deleted_id);
      object.AddNumber("entries_added", change.count);
      break;
    case kCreateGroup:
    case kSetGroup:
      object.AddId("id", stream.id).AddNumberOrNull("entries_read", change.count, -1);
      break;
    case kDestroyGroup:
      break;
    case kCreateConsumer:
    case kDeleteConsumer:
      object.AddBytes("consumer", stream.consumer);
      break;
    case kSetPending:
      object.AddId("id", stream.id).AddBytes("consumer", stream.consumer);
      object.AddNumber("delivery_time", stream.delivery_time);
      object.AddNumber("delivery_count", change.count);
      break;
    default:
      object.AddId("id", stream.id);
  }
}

void AppendResult(std::string& output, const Change& change) {
  using enum Operation;
  switch (change.operation) {
    case kSet:
      if (change.type == ValueType::kString) return AppendJsonBytes(output, change.value);
      [[fallthrough]];
    case kAddMembers:
    case kRemoveMembers:
    case kPushHead:
    case kPushTail:
      return AppendMembers(output, change);
    case kCreate:
    case kDelete:
    case kSetDeadline:
      output += "null";
      break;
    case kRename:
      ObjectWriter(output).AddBytes("from", change.value);
      break;
    case kSetRange:
    case kSetElement:
    case kInsertBefore:
    case kInsertAfter:
      ObjectWriter(output).AddNumber("index", change.index).AddBytes("value", change.value);
      break;
    case kRemoveRanks:
      ObjectWriter(output).AddNumber("index", change.index).AddNumber("count", change.count);
      break;
    case kPopHead:
    case kPopTail:
      ObjectWriter(output).AddNumber("count", change.count);
      break;
    case kRemoveElements:
      ObjectWriter(output).AddNumber("count", change.count).AddBytes("value", change.value);
      break;
    default:
      AppendStreamResult(output, change);
  }
}

std::string_view GetOperationName(Operation operation) {
  using enum Operation;
  // clang-format off
  switch (operation) {
    case kSet: return "set";
    case kCreate: return "create";
    case kDelete: return "delete";
    case kSetDeadline: return "set_deadline";
    case kRename: return "rename";
    case kSetRange: return "set_range";
    case kAddMembers: return "add_members";
    case kRemoveMembers: return "remove_members";
    case kRemoveRanks: return "remove_ranks";
    case kPushHead: return "push_head";
    case kPushTail: return "push_tail";
    case kPopHead: return "pop_head";
    case kPopTail: return "pop_tail";
    case kSetElement: return "set_element";
    case kInsertBefore:
    case kInsertAfter: return "insert_element";
    case kRemoveElements: return "remove_elements";
    case kAddEntry: return "add_entry";
    case kDeleteEntry: return "delete_entry";
    case kTrimEntries: return "trim_entries";
    case kSetLastId: return "set_last_id";
    case kCreateGroup: return "create_group";
    case kSetGroup: return "set_group";
    case kDestroyGroup: return "destroy_group";
    case kCreateConsumer: return "create_consumer";
    case kDeleteConsumer: return "delete_consumer";
    case kSetPending: return "set_pending";
    case kAcknowledge: return "acknowledge";
  }
  // clang-format on
  std::unreachable();
}

void AddSlots(ObjectWriter& line, const SlotSet& slots) {
  std::string& output = line.BeginMember("slots");
  AppendArray(output, slots.ranges(), [&](const SlotRange& range) {
    fmt::format_to(std::back_inserter(output), "[{},{}]", range.first, range.last);
  });
}

}  // namespace

void AppendJsonBytes(std::string& output, std::string_view bytes) {
  const size_t initial_size = output.size();
  output += '"';
  if (AppendEscaped(output, bytes)) {
    output += '"';
    return;
  }
  output.resize(initial_size);
  output.append(R"({"base64":")");
  output.append(absl::Base64Escape({bytes.data(), bytes.size()})).append("\"}");
}

void AppendChangeLine(std::string& output, const changes::LogEvent& event, const Change& change) {
  {
    ObjectWriter line(output);
    line.AddBytes("key", change.key).AddBytes("type", GetTypeDescriptor(change.type).name);
    line.AddBytes("operation", GetOperationName(change.operation));
    AppendResult(line.BeginMember("result"), change);
    line.AddNumberOrNull("deadline", change.deadline, kNoExpiry);
    if (change.is_expiry) line.BeginMember("expired") += "true";
    line.AddNumber("slot", change.slot.value).AddNumber("time", event.end.time);
    line.BeginMember("id") += '"';
    for (const uint64_t part : {uint64_t{event.shard.value}, event.end.position.epoch.value,
                                change.address.value, change.part}) {
      const fmt::format_int text(part);
      output.append(text.data(), text.size()) += '-';
    }
    output.back() = '"';
  }
  output += '\n';
}

void AppendFlushLine(std::string& output, const changes::LogEvent& event, SlotId slot) {
  {
    ObjectWriter line(output);
    AddSlots(line.AddBytes("operation", "flush"), SlotSet(slot));
    line.AddNumber("time", event.end.time);
    line.AddBytes(
        "id", fmt::format("{}-{}-{}-flush-{}", event.shard.value, event.end.position.epoch.value,
                          event.end.position.address.value, slot.value));
  }
  output += '\n';
}

void AppendResetLine(std::string& output, const changes::LogEvent& event,
                     const changes::SlotReset& reset) {
  {
    ObjectWriter line(output);
    AddSlots(line.AddBytes("operation", "reset"), reset.slots);
    line.AddBytes("cause", reset.cause == changes::ResetCause::kRestore ? "restore" : "recovery");
    line.AddNumber("time", event.end.time);
  }
  output += '\n';
}

void AppendCheckpointLine(std::string& output, std::string_view cursor, UnixMillis time) {
  ObjectWriter(output)
      .AddBytes("operation", "checkpoint")
      .AddBytes("cursor", cursor)
      .AddNumber("time", time);
  output += '\n';
}

}  // namespace pinkv
