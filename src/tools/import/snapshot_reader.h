// Turns an RDB file into the commands that create its keys. See docs/formats/import.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tools/import/key_problems.h"
#include "tools/import/source_scope.h"
#include "tools/import/value_converter.h"

namespace pinkv {

// One pass over a file, which may still be growing. It keeps only the current part of one value, so
// the caller can map a file of any size.
//
// An item is an opcode with its operands, or a key with its value. One that the input cuts off is
// read again from its start, and then repeats its commands. So a reader whose commands matter gets
// only the checked_size() of another one as its input.
class SnapshotReader {
 public:
  using Sink = absl::FunctionRef<void(SlotId, Arguments)>;

  enum class Outcome { kContinues, kNeedsInput, kEnd };

  // `scope` outlives the reader. With `verifies_checksum`, a mismatch fails the last step.
  SnapshotReader(const SourceScope& scope, bool verifies_checksum)
      : scope_(scope), verifies_checksum_(verifies_checksum) {}

  // `prefix` extends the previous one, at the same address.
  void SetInput(std::string_view prefix, bool is_complete);
  // Reads one opcode or one part of a value. It goes on after a key that pinkv cannot hold, and
  // then fails at the end, as KeyProblems does.
  Result<Outcome> ReadStep(Sink sink);

  // Of the complete items.
  size_t checked_size() const { return item_offset_; }
  // It includes the parts of the current value.
  size_t GetOffset() const;
  uint64_t key_count() const { return key_count_; }
  // Of the keys so far. One huge key has little effect on it.
  uint64_t GetTypicalKeyBytes() const { return capped_key_bytes_ / (key_count_ + 1); }
  // The database that is selected when the replication stream continues.
  uint64_t stream_database() const { return stream_database_; }

 private:
  // These return true at the end of the item.
  Result<bool> BeginItem(Sink sink);
  Result<bool> ConvertPart(Sink sink);

  Status ReadHeader();
  Status ReadOpcode(uint8_t opcode);
  Status ReadAuxiliaryField();
  Status BeginKey(uint8_t rdb_type);
  void ReportKey(std::string cause);
  Status ReadTrailer();
  Status CheckReader() const;

  const SourceScope& scope_;
  bool verifies_checksum_;
  std::string_view input_;
  bool is_input_complete_ = false;
  size_t item_offset_ = 0;
  size_t min_input_size_ = 0;  // For the next try of an item. It doubles the item's share.
  ByteReader reader_{{}};      // Of the current item. It ends where the input did at its start.
  size_t reader_end_offset_ = 0;
  bool is_reader_complete_ = false;
  bool has_ended_ = false;

  uint16_t version_ = 0;
  uint64_t checksum_ = 0;
  size_t checksum_offset_ = 0;
  uint64_t database_ = 0;
  uint64_t stream_database_ = 0;
  uint64_t key_count_ = 0;
  uint64_t capped_key_bytes_ = 0;
  KeyProblems problems_;

  UnixMillis next_deadline_ = kNoExpiry;
  bool is_in_value_ = false;
  std::string_view key_;
  std::string key_storage_;
  std::optional<SlotId> slot_;  // Absent if the key is left out, or has a problem.
  std::optional<std::string> key_problem_;
  ValueConverter converter_;
};

}  // namespace pinkv
