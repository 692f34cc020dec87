#include "tools/import/value_converter.h"

#include "server/commands/errors.h"
#include "server/commands/rdb_encoding.h"
#include "server/commands/rdb_payload.h"

namespace pinkv {
namespace {

constexpr uint8_t kStringType = 0;
constexpr uint8_t kModuleType = 7;

enum class ModuleOpcode : uint64_t { kEnd, kSigned, kUnsigned, kFloat, kDouble, kString };

// A module type's id has nine characters of 6 bits each, and a version in the lowest 10 bits.
std::string DecodeModuleName(uint64_t id) {
  constexpr std::string_view kAlphabet =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  std::string name;
  for (int shift = 58; shift >= 10; shift -= 6) name.push_back(kAlphabet[id >> shift & 0x3f]);
  return name;
}

}  // namespace

void ValueConverter::Begin(const SerializedKey& key) {
  key_ = key;
  stage_ = Stage::kStart;
  remaining_ = key.bytes;
}

Result<bool> ValueConverter::ConvertPart(CommandSink sink) {
  if (stage_ == Stage::kStart) RETURN_IF_ERROR(Start(sink));
  if (stage_ == Stage::kMembers) RETURN_IF_ERROR(ConvertMembers(sink));
  if (stage_ == Stage::kStream && stream_) {
    ASSIGN_OR_RETURN(const bool is_complete, stream_->ConvertPart(sink));
    remaining_ = stream_->remaining();
    if (!is_complete) return false;
    EmitDeadline(sink, key_.name, key_.deadline);
    stage_ = Stage::kEnd;
  }
  return stage_ == Stage::kEnd;
}

Status ValueConverter::Start(CommandSink sink) {
  stage_ = Stage::kEnd;
  if (key_.rdb_type == kStringType) return ConvertString(sink);
  if (key_.rdb_type == kModuleType) {
    ByteReader reader(key_.bytes);
    const uint64_t module_id = ReadRdbLength(reader);
    SkipModuleData(reader);
    if (!reader.ok()) return MakeUserError(kBadPayloadError);
    remaining_ = reader.remaining();
    return MakeError(ErrorCode::kLimitExceeded, "it has the module type {}",
                     DecodeModuleName(module_id));
  }
  const Result<DumpPayload> payload = ParseRdbValue(key_.rdb_type, key_.rdb_version, key_.bytes);
  if (!payload) {
    return MakeError(ErrorCode::kUnsupportedVersion, "it has the unsupported RDB type {}",
                     key_.rdb_type);
  }
  if (payload->type == ValueType::kStream) {
    stream_.emplace(key_.name, *payload);
    stage_ = Stage::kStream;
    return {};
  }
  members_ = payload->CreateReader();
  members_->AllowTrailingBytes();
  batch_.Reset(key_.name, payload->type);
  stage_ = Stage::kMembers;
  return {};
}

Status ValueConverter::ConvertString(CommandSink sink) {
  ByteReader reader(key_.bytes);
  PayloadMemory memory;
  const Result<std::string_view> value = ReadRdbString(reader, storage_, memory);
  if (!reader.ok()) return MakeUserError(kBadPayloadError);
  remaining_ = reader.remaining();
  if (!value || value->size() > kMaxValueBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "its value exceeds the limit of {} bytes",
                     kMaxValueBytes);
  }
  if (key_.deadline == kNoExpiry) {
    EmitCommand(sink, {"SET", key_.name, *value});
  } else {
    EmitCommand(sink, {"SET", key_.name, *value, "PXAT", fmt::format_int(key_.deadline).c_str()});
  }
  return {};
}

Status ValueConverter::ConvertMembers(CommandSink sink) {
  while (stage_ == Stage::kMembers && !batch_.IsFull()) {
    ASSIGN_OR_RETURN(const std::optional<CollectionMember> member, members_->ReadNextMember());
    if (member) RETURN_IF_ERROR(batch_.Add(*member));
    if (!member) stage_ = Stage::kEnd;
  }
  remaining_ = members_->remaining();
  batch_.Emit(sink);
  if (stage_ == Stage::kEnd) EmitDeadline(sink, key_.name, key_.deadline);
  return {};
}

void SkipModuleData(ByteReader& reader) {
  while (true) {
    switch (static_cast<ModuleOpcode>(ReadRdbLength(reader))) {
      case ModuleOpcode::kEnd:
        return;
      case ModuleOpcode::kSigned:
      case ModuleOpcode::kUnsigned:
        ReadRdbLength(reader);
        break;
      case ModuleOpcode::kFloat:
        reader.ReadFixed<float>();
        break;
      case ModuleOpcode::kDouble:
        reader.ReadBytes(sizeof(double));
        break;
      case ModuleOpcode::kString:
        SkipRdbString(reader);
        break;
      default:
        return reader.MarkInvalid();
    }
  }
}

}  // namespace pinkv
