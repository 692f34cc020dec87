// Turns a stream in Redis' serialization into commands.
//
// RESTORE creates the stream without entries, but with its groups, consumers and pending entries,
// which no other command can reproduce exactly. XADD then adds each entry, and XSETID the counters.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/commands/rdb_stream_node.h"
#include "tools/import/command_builder.h"

namespace pinkv {

class StreamValueConverter {
 public:
  // `key` and the bytes of `payload` outlive it.
  StreamValueConverter(std::string_view key, const DumpPayload& payload)
      : key_(key), rdb_type_(payload.rdb_type), nodes_(payload.body) {}

  // Emits a bounded number of commands, and returns true after the last. kLimitExceeded means that
  // pinkv cannot hold the stream, and the conversion may go on. Any other error ends it.
  Result<bool> ConvertPart(CommandSink sink);
  // The bytes that it has not converted. In the end, those that follow the stream.
  std::string_view remaining() const { return nodes_.remaining(); }

 private:
  struct Group {
    std::string name;
    StreamId last_id;
  };

  Status EmitEmptyStream(CommandSink sink);
  Status SkipGroups(ByteReader& reader);
  Status EmitEntry(RdbStreamNode& node, const RdbStreamNode::Entry& entry, CommandSink sink);
  void EmitCounters(CommandSink sink) const;

  std::string_view key_;
  uint8_t rdb_type_;
  ByteReader nodes_;
  std::optional<uint64_t> node_count_;  // Of those that it has not begun.
  std::optional<RdbStreamNode> node_;
  std::string storage_;
  PayloadMemory memory_;
  CommandBuilder command_;

  StreamId last_id_;
  StreamId max_deleted_id_;
  uint64_t added_count_ = 0;
  std::vector<Group> uncounted_groups_;  // Redis 6 does not store how many entries they have read.
  std::string_view following_bytes_;
};

}  // namespace pinkv
