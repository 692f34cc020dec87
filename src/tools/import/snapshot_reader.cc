#include "tools/import/snapshot_reader.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "server/commands/errors.h"
#include "server/commands/rdb_encoding.h"
#include "server/commands/rdb_field_deadlines.h"
#include "server/commands/rdb_payload.h"
#include "server/resp/numbers.h"

namespace pinkv {
namespace {

constexpr size_t kHeaderBytes = 9;
constexpr uint16_t kMinVersion = 9;  // Redis 5 and 6.
constexpr size_t kChecksumStepBytes = 64 * kKiB;
constexpr size_t kMaxTypicalKeyBytes = 64 * kKiB;

// A lower byte is the type of a value.
enum RdbOpcode : uint8_t {
  kKeyMetadataOrSlotImport = 243,  // In Redis, and in Valkey.
  kSlotInfo = 244,
  kFunction = 245,
  kPrereleaseFunction = 246,
  kModuleAuxiliary = 247,
  kIdleTime = 248,
  kFrequency = 249,
  kAuxiliaryField = 250,
  kDatabaseSizes = 251,
  kDeadlineMillis = 252,
  kDeadlineSeconds = 253,
  kSelectDatabase = 254,
  kEndOfFile = 255,
};

void SkipLengths(ByteReader& reader, int count) {
  for (; count > 0; --count) ReadRdbLength(reader);
}

}  // namespace

void SnapshotReader::SetInput(std::string_view prefix, bool is_complete) {
  input_ = prefix;
  is_input_complete_ = is_complete;
}

size_t SnapshotReader::GetOffset() const {
  return is_in_value_ ? reader_end_offset_ - converter_.remaining().size() : item_offset_;
}

Result<SnapshotReader::Outcome> SnapshotReader::ReadStep(Sink sink) {
  if (verifies_checksum_ && item_offset_ - checksum_offset_ >= kChecksumStepBytes) {
    checksum_ = ExtendRdbChecksum(checksum_, input_.substr(checksum_offset_, kChecksumStepBytes));
    checksum_offset_ += kChecksumStepBytes;
    return Outcome::kContinues;
  }
  if (!is_in_value_ && !is_input_complete_ && input_.size() < min_input_size_) {
    return Outcome::kNeedsInput;
  }
  const Result<bool> has_item_ended = is_in_value_ ? ConvertPart(sink) : BeginItem(sink);
  if (has_item_ended) {
    if (*has_item_ended) item_offset_ = reader_end_offset_ - reader_.remaining().size();
    return has_ended_ ? Outcome::kEnd : Outcome::kContinues;
  }
  const Error& error = has_item_ended.error();
  // The bytes may only be missing.
  if ((error.code == ErrorCode::kCorruption || IsUserError(error)) && !is_reader_complete_) {
    is_in_value_ = false;
    min_input_size_ = reader_end_offset_ + (reader_end_offset_ - item_offset_) + 1;
    return Outcome::kContinues;
  }
  if (!is_in_value_) return std::unexpected(error);
  problems_.Add(key_, fmt::format("{}; the keys after it are unchecked", error));
  return std::unexpected(problems_.CheckIsEmpty().error());
}

Result<bool> SnapshotReader::BeginItem(Sink sink) {
  reader_ = ByteReader(input_.substr(item_offset_));
  reader_end_offset_ = input_.size();
  is_reader_complete_ = is_input_complete_;
  if (item_offset_ == 0) {
    RETURN_IF_ERROR(ReadHeader());
    return true;
  }
  const auto opcode = reader_.ReadFixed<uint8_t>();
  if (opcode >= kKeyMetadataOrSlotImport) {
    RETURN_IF_ERROR(ReadOpcode(opcode));
    return true;
  }
  RETURN_IF_ERROR(BeginKey(opcode));
  return ConvertPart(sink);
}

Status SnapshotReader::ReadHeader() {
  const std::string_view header = reader_.ReadBytes(kHeaderBytes);
  RETURN_IF_ERROR(CheckReader());
  for (const std::string_view magic : {"REDIS", "VALKEY"}) {
    if (header.starts_with(magic) &&
        std::from_chars(header.begin() + magic.size(), header.end(), version_).ptr ==
            header.end() &&
        version_ >= kMinVersion) {
      // A later version only adds types and opcodes, and an unknown one is an error.
      return {};
    }
  }
  return MakeError(ErrorCode::kUnsupportedVersion,
                   "the snapshot starts with {:?}, expected RDB version {} or later", header,
                   kMinVersion);
}

Status SnapshotReader::ReadOpcode(uint8_t opcode) {
  switch (opcode) {
    case kKeyMetadataOrSlotImport:
      if (version_ >= kValkeyRdbVersion) return MakeReshardingError("a shard is importing slots");
      return MakeError(ErrorCode::kLimitExceeded,
                       "a module of the source has attached metadata to keys, and pinkv has no "
                       "modules");
    case kSlotInfo:
      SkipLengths(reader_, 3);
      break;
    case kFunction:
    case kPrereleaseFunction:
      return MakeError(ErrorCode::kLimitExceeded,
                       "the source has function libraries, and pinkv has no functions. Remove "
                       "them with FUNCTION FLUSH once the application does not call them");
    case kModuleAuxiliary:
      // The id, and when to load it. Redis 8 writes this for its bundled modules, used or not.
      SkipLengths(reader_, 3);
      SkipModuleData(reader_);
      break;
    case kIdleTime:
      SkipLengths(reader_, 1);
      break;
    case kFrequency:
      reader_.ReadBytes(1);
      break;
    case kAuxiliaryField:
      RETURN_IF_ERROR(ReadAuxiliaryField());
      break;
    case kDatabaseSizes:
      SkipLengths(reader_, 2);
      break;
    case kDeadlineMillis:
      next_deadline_ = std::max<UnixMillis>(reader_.ReadFixed<int64_t>(), 1);
      break;
    case kDeadlineSeconds:
      next_deadline_ = std::max<UnixMillis>(UnixMillis{1000} * reader_.ReadFixed<int32_t>(), 1);
      break;
    case kSelectDatabase:
      database_ = ReadRdbLength(reader_);
      break;
    default:
      return ReadTrailer();
  }
  return CheckReader();
}

Status SnapshotReader::ReadAuxiliaryField() {
  PayloadMemory memory;
  if (ReadRdbString(reader_, key_storage_, memory) != "repl-stream-db") {
    SkipRdbString(reader_);
    return {};
  }
  const std::optional<int64_t> database =
      ParseInteger(ReadRdbString(reader_, key_storage_, memory).value_or(""));
  if (!database) reader_.MarkInvalid();
  stream_database_ = std::max<int64_t>(database.value_or(0), 0);
  return {};
}

Status SnapshotReader::BeginKey(uint8_t rdb_type) {
  PayloadMemory memory;
  const Result<std::string_view> key = ReadRdbString(reader_, key_storage_, memory);
  if (!key) reader_.MarkInvalid();
  RETURN_IF_ERROR(CheckReader());
  key_ = key.value_or("");
  slot_.reset();
  key_problem_.reset();
  const Result<bool> is_imported = scope_.ImportsDatabase(database_);
  if (!is_imported) key_problem_ = is_imported.error().message;
  if (is_imported.value_or(false)) {
    ASSIGN_OR_RETURN(slot_, scope_.FindSlot(key_));
    if (const Status status = CheckImportedSize("its name", key_.size(), kMaxKeyBytes); !status) {
      ReportKey(status.error().message);
    }
  }
  converter_.Begin({.name = key_,
                    .deadline = next_deadline_,
                    .rdb_type = rdb_type,
                    .rdb_version = version_,
                    .bytes = reader_.remaining()});
  is_in_value_ = true;
  return {};
}

Result<bool> SnapshotReader::ConvertPart(Sink sink) {
  Result<bool> is_complete = converter_.ConvertPart([&](Arguments arguments) {
    if (slot_) sink(*slot_, arguments);
  });
  if (!is_complete && is_complete.error().code == ErrorCode::kLimitExceeded) {
    ReportKey(is_complete.error().message);
    return false;
  }
  if (!is_complete.value_or(false)) return is_complete;
  reader_ = ByteReader(converter_.remaining());
  is_in_value_ = false;
  next_deadline_ = kNoExpiry;
  if (slot_) ++key_count_;
  capped_key_bytes_ +=
      std::min(reader_end_offset_ - reader_.remaining().size() - item_offset_, kMaxTypicalKeyBytes);
  if (key_problem_) problems_.Add(key_, *key_problem_);
  return true;
}

void SnapshotReader::ReportKey(std::string cause) {
  if (std::exchange(slot_, std::nullopt)) key_problem_ = std::move(cause);
}

Status SnapshotReader::ReadTrailer() {
  // It is 0 if the source has turned checksums off.
  const auto expected_checksum = reader_.ReadFixed<uint64_t>();
  if (!is_reader_complete_ || !reader_.empty()) reader_.MarkInvalid();
  RETURN_IF_ERROR(CheckReader());
  if (verifies_checksum_ && expected_checksum != 0) {
    const size_t size = input_.size() - kRdbChecksumBytes - checksum_offset_;
    if (ExtendRdbChecksum(checksum_, input_.substr(checksum_offset_, size)) != expected_checksum) {
      return MakeError(ErrorCode::kCorruption, "the snapshot does not match its checksum");
    }
  }
  RETURN_IF_ERROR(problems_.CheckIsEmpty());
  has_ended_ = true;
  return {};
}

Status SnapshotReader::CheckReader() const {
  if (reader_.ok()) return {};
  return MakeError(ErrorCode::kCorruption, "the snapshot of {} bytes is malformed at offset {}",
                   input_.size(), item_offset_);
}

}  // namespace pinkv
