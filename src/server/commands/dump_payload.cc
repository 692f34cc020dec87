#include "server/commands/dump_payload.h"

#include "base/checksum.h"
#include "server/commands/errors.h"

namespace pinkv {
namespace {

// The RDB type of a plain list, which no Redis since 3.2 emits.
constexpr char kLegacyVersion = 1;
constexpr size_t kHeaderBytes = 2;
constexpr size_t kChecksumBytes = sizeof(uint64_t);

class LegacyReader final : public PayloadReader {
 public:
  LegacyReader(ValueType type, std::string_view body) : PayloadReader(body), type_(type) {}

  Result<std::optional<CollectionMember>> ReadNextMember() override {
    if (type_ == ValueType::kString && !std::exchange(has_read_string_, true)) {
      return CollectionMember{.value = reader_.ReadBytes(reader_.remaining().size())};
    }
    if (reader_.empty()) return std::nullopt;
    const CollectionMember member = ReadMember(type_, reader_);
    if (!reader_.ok()) return MakeUserError(kBadPayloadError);
    return member;
  }

 private:
  ValueType type_;
  bool has_read_string_ = false;
};

std::unique_ptr<PayloadReader> CreateLegacyReader(ValueType type, std::string_view body) {
  return std::make_unique<LegacyReader>(type, body);
}

}  // namespace

std::optional<Result<DumpPayload>> ParseLegacyPayload(std::string_view bytes) {
  if (bytes.size() < kHeaderBytes + kChecksumBytes || bytes[0] != kLegacyVersion) {
    return std::nullopt;
  }
  const std::string_view content = bytes.substr(0, bytes.size() - kChecksumBytes);
  if (LoadFixed<uint64_t>(content.end()) != ComputeChecksum(content)) return std::nullopt;
  const auto type = LoadFixed<ValueType>(&content[1]);
  if (type > ValueType::kSortedSet) return Result<DumpPayload>(MakeUserError(kBadPayloadError));
  return DumpPayload{type, content.substr(kHeaderBytes), CreateLegacyReader,
                     /*allows_duplicates=*/true};
}

}  // namespace pinkv
