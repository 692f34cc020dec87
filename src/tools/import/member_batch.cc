#include "tools/import/member_batch.h"

#include <cmath>

#include "server/resp/numbers.h"

namespace pinkv {
namespace {

constexpr size_t kMaxCommandMemberCount = 1000;
constexpr size_t kMaxCommandBytes = 256 * kKiB;

std::string_view GetAddCommand(ValueType type) {
  if (type == ValueType::kHash) return "HSET";
  if (type == ValueType::kList) return "RPUSH";
  return type == ValueType::kSet ? "SADD" : "ZADD";
}

}  // namespace

void MemberBatch::Reset(std::string_view key, ValueType type) {
  key_ = key;
  type_ = type;
  command_.Reset({GetAddCommand(type), key});
  member_count_ = 0;
  field_deadlines_.clear();
}

bool MemberBatch::IsFull() const {
  return member_count_ >= kMaxCommandMemberCount || command_.size_bytes() >= kMaxCommandBytes;
}

Status MemberBatch::Add(const CollectionMember& member) {
  RETURN_IF_ERROR(CheckImportedSize("a member's name", member.name.size(), kMaxMemberNameBytes));
  RETURN_IF_ERROR(CheckImportedSize("a member's value", member.value.size(), kMaxValueBytes));
  if (std::isnan(member.score)) return MakeError(ErrorCode::kLimitExceeded, "a score is NaN");
  if (type_ == ValueType::kSortedSet) {
    DoubleBuffer buffer;
    command_.Append(FormatDouble(member.score, buffer));
  }
  if (member.expiry != kNoExpiry) {
    field_deadlines_.emplace_back(command_.argument_count(), member.expiry);
  }
  if (type_ != ValueType::kList) command_.Append(member.name);
  if (type_ == ValueType::kList || type_ == ValueType::kHash) command_.Append(member.value);
  ++member_count_;
  return {};
}

void MemberBatch::Emit(CommandSink sink) {
  if (member_count_ == 0) return;
  const Arguments arguments = command_.GetArguments();
  sink(arguments);
  for (const auto& [index, deadline] : field_deadlines_) {
    EmitCommand(sink, {"HPEXPIREAT", key_, fmt::format_int(deadline).c_str(), "FIELDS", "1",
                       arguments[index]});
  }
  Reset(key_, type_);
}

void EmitDeadline(CommandSink sink, std::string_view key, UnixMillis deadline) {
  if (deadline == kNoExpiry) return;
  EmitCommand(sink, {"PEXPIREAT", key, fmt::format_int(deadline).c_str()});
}

Status CheckImportedSize(std::string_view subject, uint64_t size, uint64_t max_bytes) {
  if (size <= max_bytes) return {};
  return MakeError(ErrorCode::kLimitExceeded, "{} has {} bytes, and the limit is {}", subject, size,
                   max_bytes);
}

}  // namespace pinkv
