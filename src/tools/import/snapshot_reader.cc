#include "tools/import/snapshot_reader.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "server/commands/rdb_encoding.h"
#include "server/commands/rdb_field_deadlines.h"
#include "server/commands/rdb_payload.h"
#include "server/resp/numbers.h"

namespace pinkv {
namespace {

constexpr size_t kHeaderBytes = 9;
constexpr uint16_t kMinVersion = 9;  // Redis 5 and 6.
constexpr size_t kChecksumStepBytes = 64 * kKiB;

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

Result<bool> SnapshotReader::ReadStep(Sink sink) {
  if (version_ == 0) RETURN_IF_ERROR(ReadHeader());
  if (GetOffset() - checksum_offset_ >= kChecksumStepBytes) ExtendChecksum(GetOffset());
  if (!is_in_value_) {
    const auto opcode = reader_.ReadFixed<uint8_t>();
    if (opcode >= kKeyMetadataOrSlotImport) return ReadOpcode(opcode);
    RETURN_IF_ERROR(BeginKey(opcode));
  }
  RETURN_IF_ERROR(ConvertPart(sink));
  return false;
}

Status SnapshotReader::ReadHeader() {
  const std::string_view header = reader_.ReadBytes(kHeaderBytes);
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

Result<bool> SnapshotReader::ReadOpcode(uint8_t opcode) {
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
      RETURN_IF_ERROR(ReadTrailer());
      return true;
  }
  if (!reader_.ok()) return MakeFormatError();
  return false;
}

Status SnapshotReader::ReadAuxiliaryField() {
  PayloadMemory memory;
  if (ReadRdbString(reader_, key_storage_, memory) != "repl-stream-db") {
    SkipRdbString(reader_);
    return {};
  }
  const std::optional<int64_t> database =
      ParseInteger(ReadRdbString(reader_, key_storage_, memory).value_or(""));
  if (!database) return MakeFormatError();
  stream_database_ = std::max<int64_t>(*database, 0);
  return {};
}

Status SnapshotReader::BeginKey(uint8_t rdb_type) {
  PayloadMemory memory;
  const Result<std::string_view> key = ReadRdbString(reader_, key_storage_, memory);
  if (!key || !reader_.ok()) return MakeFormatError();
  key_ = *key;
  converter_.Begin({.name = key_,
                    .deadline = std::exchange(next_deadline_, kNoExpiry),
                    .rdb_type = rdb_type,
                    .rdb_version = version_,
                    .bytes = reader_.remaining()});
  is_in_value_ = true;
  slot_.reset();
  const Result<bool> is_imported = scope_.ImportsDatabase(database_);
  if (!is_imported) problems_.Add(key_, is_imported.error().message);
  if (!is_imported.value_or(false)) return {};
  ASSIGN_OR_RETURN(slot_, scope_.FindSlot(key_));
  ++key_count_;
  if (const Status status = CheckImportedSize("its name", key_.size(), kMaxKeyBytes); !status) {
    ReportKey(status.error());
  }
  return {};
}

Status SnapshotReader::ConvertPart(Sink sink) {
  const Result<bool> is_complete = converter_.ConvertPart([&](Arguments arguments) {
    if (slot_) sink(*slot_, arguments);
  });
  if (is_complete) {
    reader_ = ByteReader(converter_.remaining());
    is_in_value_ = !*is_complete;
    return {};
  }
  if (is_complete.error().code == ErrorCode::kLimitExceeded) {
    ReportKey(is_complete.error());
    return {};
  }
  problems_.Add(key_, fmt::format("{}; the keys after it are unchecked", is_complete.error()));
  return problems_.CheckIsEmpty();
}

void SnapshotReader::ReportKey(const Error& error) {
  if (std::exchange(slot_, std::nullopt)) problems_.Add(key_, error.message);
}

void SnapshotReader::ExtendChecksum(size_t end_offset) {
  const std::string_view bytes = file_.substr(checksum_offset_, end_offset - checksum_offset_);
  if (verifies_checksum_) checksum_ = ExtendRdbChecksum(checksum_, bytes);
  checksum_offset_ = end_offset;
}

Status SnapshotReader::ReadTrailer() {
  ExtendChecksum(GetOffset());
  // It is 0 if the source has turned checksums off.
  const auto expected_checksum = reader_.ReadFixed<uint64_t>();
  if (!reader_.ok() || !reader_.empty()) return MakeFormatError();
  if (verifies_checksum_ && expected_checksum != 0 && expected_checksum != checksum_) {
    return MakeError(ErrorCode::kCorruption, "the snapshot does not match its checksum");
  }
  return problems_.CheckIsEmpty();
}

std::unexpected<Error> SnapshotReader::MakeFormatError() const {
  return MakeError(ErrorCode::kCorruption, "the snapshot of {} bytes is malformed after {} keys",
                   file_.size(), key_count_);
}

}  // namespace pinkv
