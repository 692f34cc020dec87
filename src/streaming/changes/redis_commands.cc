#include "streaming/changes/redis_commands.h"

#include <boost/container/small_vector.hpp>

#include <algorithm>
#include <vector>

#include "server/resp/numbers.h"

namespace pinkv::changes {
namespace {

using Arguments = boost::container::small_vector<std::string_view, 16>;

class CommandWriter {
 public:
  CommandWriter(const Change& change, CommandVisitor visit, bool sets_stream_counters)
      : change_(change), key_(change.key), visit_(visit), sets_counters_(sets_stream_counters) {}

  void WriteChange() {
    using enum Operation;
    const auto index = static_cast<int64_t>(change_.index);
    switch (change_.operation) {
      case kSet:
        return WriteValue();
      case kCreate:
        return WriteEmptyKey();
      case kDelete:
        return Write({"DEL", key_});
      case kSetDeadline:
        return change_.deadline == kNoExpiry ? Write({"PERSIST", key_}) : WriteDeadline();
      case kRename:
        return Write({"RENAME", change_.value, key_});
      case kSetRange:
        return Write({"SETRANGE", key_, std::to_string(index), change_.value});
      case kAddMembers:
      case kPushTail:
        return WriteMembers();
      case kPushHead:
        return WriteParts("LPUSH", &CollectionMember::value);
      case kRemoveMembers:
        return WriteParts(change_.type == ValueType::kHash  ? "HDEL"
                          : change_.type == ValueType::kSet ? "SREM"
                                                            : "ZREM",
                          &CollectionMember::name);
      case kRemoveRanks:
        return Write({"ZREMRANGEBYRANK", key_, std::to_string(index),
                      std::to_string(change_.index + change_.count - 1)});
      case kPopHead:
        return Write({"LTRIM", key_, std::to_string(change_.count), "-1"});
      case kPopTail:
        return Write({"LTRIM", key_, "0", std::to_string(-1 - change_.count)});
      case kSetElement:
        return Write({"LSET", key_, std::to_string(index), change_.value});
      case kInsertBefore:
        return Write({"LINSERT", key_, "BEFORE", change_.pivot, change_.value});
      case kInsertAfter:
        return Write({"LINSERT", key_, "AFTER", change_.pivot, change_.value});
      case kRemoveElements:
        return Write({"LREM", key_, std::to_string(change_.count), change_.value});
      default:
        return WriteStreamChange();
    }
  }

 private:
  void Write(std::initializer_list<std::string_view> arguments) {
    visit_({arguments.begin(), arguments.size()});
  }
  void Write(const Arguments& arguments) { visit_({arguments.data(), arguments.size()}); }

  void WriteDeadline() { Write({"PEXPIREAT", key_, std::to_string(change_.deadline)}); }

  void WriteValue() {
    if (change_.type != ValueType::kString) {
      Write({"DEL", key_});
      WriteMembers();
      if (change_.deadline != kNoExpiry) WriteDeadline();
    } else if (change_.deadline == kNoExpiry) {
      Write({"SET", key_, change_.value});
    } else {
      Write({"SET", key_, change_.value, "PXAT", fmt::format_int(change_.deadline).c_str()});
    }
  }

  // Only a string or a stream can be empty. No other command creates a stream without an entry.
  void WriteEmptyKey() {
    if (change_.type == ValueType::kString) return Write({"SET", key_, ""});
    Write({"DEL", key_});
    if (change_.type != ValueType::kStream) return;
    Write({"XGROUP", "CREATE", key_, "pinkv", "$", "MKSTREAM"});
    Write({"XGROUP", "DESTROY", key_, "pinkv"});
  }

  void WriteParts(std::string_view command, std::string_view CollectionMember::* part) {
    Arguments arguments{command, key_};
    for (const CollectionMember& member : change_.members) arguments.push_back(member.*part);
    Write(arguments);
  }

  void WritePairs(Arguments arguments) {
    for (const CollectionMember& member : change_.members) {
      arguments.insert(arguments.end(), {member.name, member.value});
    }
    Write(arguments);
  }

  void WriteMembers() {
    if (change_.type == ValueType::kList) return WriteParts("RPUSH", &CollectionMember::value);
    if (change_.type == ValueType::kSet) return WriteParts("SADD", &CollectionMember::name);
    if (change_.type == ValueType::kHash) return WriteFields();
    boost::container::small_vector<DoubleBuffer, 4> scores(change_.members.size());
    Arguments arguments{"ZADD", key_};
    for (size_t index = 0; const CollectionMember& member : change_.members) {
      arguments.insert(arguments.end(), {FormatDouble(member.score, scores[index++]), member.name});
    }
    Write(arguments);
  }

  // HSET removes a field's deadline.
  void WriteFields() {
    WritePairs({"HSET", key_});
    for (std::span<const CollectionMember> fields = change_.members; !fields.empty();) {
      const UnixMillis expiry = fields[0].expiry;
      const auto has_other_expiry = [&](const auto& field) { return field.expiry != expiry; };
      const size_t count = std::ranges::find_if(fields, has_other_expiry) - fields.begin();
      if (expiry != kNoExpiry) {
        const std::string deadline = std::to_string(GetDeadline(expiry));
        const std::string count_text = std::to_string(count);
        Arguments arguments{"HPEXPIREAT", key_, deadline, "FIELDS", count_text};
        for (const CollectionMember& field : fields.first(count)) arguments.push_back(field.name);
        Write(arguments);
      }
      fields = fields.subspan(count);
    }
  }

  void WriteWithCounters(Arguments arguments, std::initializer_list<std::string_view> counters) {
    if (sets_counters_) arguments.insert(arguments.end(), counters);
    Write(arguments);
  }

  void WriteStreamChange() {
    using enum Operation;
    const StreamChange& stream = change_.stream;
    const std::string id = FormatStreamId(stream.id);
    const std::string count = std::to_string(change_.count);
    switch (change_.operation) {
      case kAddEntry:
        return WritePairs({"XADD", key_, id});
      case kDeleteEntry:
        return Write({"XDEL", key_, id});
      case kTrimEntries:
        return stream.id == kMinStreamId ? Write({"XTRIM", key_, "MAXLEN", "0"})
                                         : Write({"XTRIM", key_, "MINID", id});
      case kSetLastId:
        return WriteWithCounters({"XSETID", key_, id}, {"ENTRIESADDED", count, "MAXDELETEDID",
                                                        FormatStreamId(stream.max_deleted_id)});
      case kCreateGroup:
      case kSetGroup:
        return WriteWithCounters(
            {"XGROUP", change_.operation == kSetGroup ? "SETID" : "CREATE", key_, stream.group, id},
            {"ENTRIESREAD", count});
      case kDestroyGroup:
        return Write({"XGROUP", "DESTROY", key_, stream.group});
      case kCreateConsumer:
        return Write({"XGROUP", "CREATECONSUMER", key_, stream.group, stream.consumer});
      case kDeleteConsumer:
        return Write({"XGROUP", "DELCONSUMER", key_, stream.group, stream.consumer});
      case kSetPending:
        return Write({"XCLAIM", key_, stream.group, stream.consumer, "0", id, "TIME",
                      std::to_string(stream.delivery_time), "RETRYCOUNT", count, "FORCE",
                      "JUSTID"});
      default:
        return Write({"XACK", key_, stream.group, id});
    }
  }

  const Change& change_;
  const std::string_view key_;
  const CommandVisitor visit_;
  const bool sets_counters_;
};

}  // namespace

std::string FormatStreamId(StreamId id) { return fmt::format("{}-{}", id.millis, id.sequence); }

void VisitRedisCommands(const Change& change, CommandVisitor visit, bool sets_stream_counters) {
  CommandWriter(change, visit, sets_stream_counters).WriteChange();
}

}  // namespace pinkv::changes
