// The entries of a stream in Redis' serialization. See docs/formats/dump-payload.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "server/commands/dump_payload.h"
#include "server/commands/rdb_compact.h"
#include "server/commands/stream_id.h"

namespace pinkv {

inline constexpr size_t kRawStreamIdBytes = 16;

// Two big-endian integers, and two lengths.
StreamId ReadRawStreamId(ByteReader& reader);
StreamId ReadRdbStreamId(ByteReader& reader);

// Decodes one node in short steps. Invalid input clears ok(), which ends both iterations.
class RdbStreamNode {
 public:
  struct Entry {
    StreamId id;
    uint64_t field_count = 0;  // Not 0.
    bool is_deleted = false;
  };

  // Consumes the node's two strings. The result points into them or into `storage`.
  static Result<RdbStreamNode> Read(ByteReader& reader, std::string& storage,
                                    PayloadMemory& memory);

  bool ok() const { return is_valid_; }

  // Reads one of the field names that entries can share. Call it until it returns false.
  bool ReadSharedName();
  // Returns nullopt after the last entry. The caller reads each field of the previous one first.
  std::optional<Entry> BeginEntry();
  // They alternate. A result is valid until the next call.
  std::string_view ReadFieldName();
  std::string_view ReadFieldValue() { return ReadString(); }

 private:
  RdbStreamNode(StreamId base_id, std::string_view listpack);

  std::string_view ReadString();
  uint64_t ReadInteger();

  StreamId base_id_;
  CompactReader elements_;
  std::string element_storage_;
  bool is_valid_ = true;
  // Of those that it has not read.
  uint64_t live_count_;
  uint64_t deleted_count_;
  uint64_t unread_name_count_;

  uint64_t name_count_;
  std::string names_;  // Each is length-prefixed.
  bool has_begun_entry_ = false;
  std::optional<size_t> name_offset_;  // In `names_`, if the current entry has those.
};

}  // namespace pinkv
