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

// One pass over a file. It keeps only the current part of one value, so the caller can map a file
// of any size.
class SnapshotReader {
 public:
  using Sink = absl::FunctionRef<void(SlotId, Arguments)>;

  // Both outlive the reader. With `verifies_checksum`, a mismatch fails the last step.
  SnapshotReader(std::string_view file, const SourceScope& scope, bool verifies_checksum)
      : file_(file), reader_(file), scope_(scope), verifies_checksum_(verifies_checksum) {}

  // Reads one opcode or one part of a value, and returns true at the end of the file. It goes on
  // after a key that pinkv cannot hold, and then fails at the end, as KeyProblems does.
  Result<bool> ReadStep(Sink sink);

  // The bytes before this offset are not read again, except for the name of the current key.
  size_t GetOffset() const { return file_.size() - reader_.remaining().size(); }
  uint64_t key_count() const { return key_count_; }
  // The database that is selected when the replication stream continues.
  uint64_t stream_database() const { return stream_database_; }

 private:
  Status ReadHeader();
  Result<bool> ReadOpcode(uint8_t opcode);
  Status ReadAuxiliaryField();
  Status BeginKey(uint8_t rdb_type);
  Status ConvertPart(Sink sink);
  void ReportKey(const Error& error);
  void ExtendChecksum(size_t end_offset);
  Status ReadTrailer();
  std::unexpected<Error> MakeFormatError() const;

  std::string_view file_;
  ByteReader reader_;
  const SourceScope& scope_;
  bool verifies_checksum_;
  uint16_t version_ = 0;  // 0 before the header.
  uint64_t checksum_ = 0;
  size_t checksum_offset_ = 0;
  uint64_t database_ = 0;
  uint64_t stream_database_ = 0;
  uint64_t key_count_ = 0;
  KeyProblems problems_;

  UnixMillis next_deadline_ = kNoExpiry;
  bool is_in_value_ = false;
  std::string_view key_;
  std::string key_storage_;
  std::optional<SlotId> slot_;  // Absent if the key is left out or reported.
  ValueConverter converter_;
};

}  // namespace pinkv
