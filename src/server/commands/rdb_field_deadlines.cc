#include "server/commands/rdb_field_deadlines.h"

#include "server/commands/errors.h"
#include "server/commands/handler_support.h"
#include "server/commands/member_list.h"
#include "server/commands/rdb_compact.h"
#include "server/commands/rdb_encoding.h"
#include "server/resp/numbers.h"

namespace pinkv {
namespace {

enum RdbHashType : uint8_t { kValkeyHash = 22, kRedisHash = 24, kRedisListpack = 25 };

constexpr int64_t kValkeyNoDeadline = -1;

template <RdbHashType kType>
class HashReader final : public PayloadReader {
 public:
  explicit HashReader(std::string_view body)
      : PayloadReader(body),
        min_deadline_(kType == kValkeyHash ? 0 : reader_.ReadFixed<uint64_t>()),
        remaining_count_(kType == kRedisListpack ? 0 : ReadRdbLength(reader_)) {}

  Result<std::optional<CollectionMember>> ReadNextMember() override {
    ASSIGN_OR_RETURN(const auto field, kType == kRedisListpack ? ReadElements() : ReadStrings());
    if (!reader_.ok() || (field ? field->expiry < 0 : !IsAtValidEnd())) {
      return MakeUserError(kBadPayloadError);
    }
    return field;
  }

  static std::unique_ptr<PayloadReader> Create(ValueType /*type*/, std::string_view body) {
    return std::make_unique<HashReader>(body);
  }

 private:
  Result<std::optional<CollectionMember>> ReadStrings() {
    if (remaining_count_ == 0) return std::nullopt;
    --remaining_count_;
    CollectionMember field;
    if (const uint64_t offset = kType == kRedisHash ? ReadRdbLength(reader_) : 0; offset != 0) {
      field.expiry = static_cast<UnixMillis>(std::max<uint64_t>(min_deadline_ + offset - 1, 1));
    }
    ASSIGN_OR_RETURN(field.name, ReadRdbString(reader_, name_, *this));
    ASSIGN_OR_RETURN(field.value, ReadRdbString(reader_, value_, *this));
    if (kType != kValkeyHash) return field;
    const auto deadline = reader_.ReadFixed<int64_t>();
    if (deadline != kValkeyNoDeadline) field.expiry = deadline == 0 ? 1 : deadline;
    return field;
  }

  Result<std::optional<CollectionMember>> ReadElements() {
    if (!elements_) {
      ASSIGN_OR_RETURN(const std::string_view bytes, ReadRdbString(reader_, listpack_, *this));
      elements_.emplace(CompactEncoding::kListpack, bytes);
    }
    const std::optional<std::string_view> name = elements_->ReadElement(name_);
    if (!name && elements_->ok()) return std::nullopt;
    const std::optional<std::string_view> value = elements_->ReadElement(value_);
    std::string storage;
    const auto deadline = ParseInteger(elements_->ReadElement(storage).value_or(""));
    if (!name || !value || !deadline) return MakeUserError(kBadPayloadError);
    return CollectionMember{.name = *name, .value = *value, .expiry = *deadline};
  }

  const uint64_t min_deadline_;
  uint64_t remaining_count_;
  std::string listpack_;
  std::optional<CompactReader> elements_;
  std::string name_;
  std::string value_;
};

}  // namespace

std::optional<DumpPayload> ParseHashWithDeadlines(uint8_t rdb_type, uint16_t version,
                                                  std::string_view body) {
  DumpPayload payload{ValueType::kHash, body};
  if (version >= kValkeyRdbVersion) {
    if (rdb_type == kValkeyHash) payload.create_reader = HashReader<kValkeyHash>::Create;
  } else if (rdb_type == kRedisHash) {
    payload.create_reader = HashReader<kRedisHash>::Create;
  } else if (rdb_type == kRedisListpack) {
    payload.create_reader = HashReader<kRedisListpack>::Create;
  }
  return payload.create_reader != nullptr ? std::optional(payload) : std::nullopt;
}

Task<Status> WriteRdbHashWithDeadlines(CommandContext& context,
                                       absl::FunctionRef<Status()> check_size) {
  ReplyWriter& reply = context.reply;
  Collection hash(context.transaction, context.keys[0], ValueType::kHash);
  CO_RETURN_IF_ERROR(co_await hash.Open());
  CO_ASSIGN_OR_RETURN(const uint64_t field_count, co_await hash.CountMembers());
  WriteRdbFixed(reply, kValkeyHash);
  WriteRdbLength(reply, field_count);
  for (RankRange range{0, field_count}; range.size() > 0;) {
    MemberList batch(reply.quota());
    CO_RETURN_IF_ERROR(co_await ReadBatch(hash, range, batch));
    for (const CollectionMember& field : batch.members()) {
      WriteRdbString(reply, field.name);
      WriteRdbString(reply, field.value);
      WriteRdbFixed(reply, field.expiry != kNoExpiry ? field.expiry : kValkeyNoDeadline);
      CO_RETURN_IF_ERROR(check_size());
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, batch.members().size()));
  }
  WriteRdbFixed(reply, kValkeyRdbVersion);
  co_return {};
}

}  // namespace pinkv
