// Cursors, and the records and annotations from which changes are decoded.
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "streaming/changes/member_decoder.h"
#include "streaming/changes/redis_commands.h"
#include "tools/feed/change_json.h"

namespace pinkv::changes {
namespace {

class CheckingSink final : public ChangeSink {
 public:
  void AddChange(const Change& change) override {
    std::string line;
    AppendChangeLine(line, {}, change);
    PINKV_CHECK(nlohmann::json::accept(line), "{}", line);
    VisitRedisCommands(change, [](auto arguments) { PINKV_CHECK(arguments.size() >= 2); });
  }
  Task<Status> WaitForCapacity() override { co_return {}; }
};

void ParseAsCursor(std::string_view bytes) {
  (void)ParseCursor(bytes);
  std::string encoded(bytes);
  AppendFixed(encoded, static_cast<uint32_t>(ComputeChecksum(bytes)));
  if (const Result<Cursor> cursor = ParseCursor("c1." + absl::WebSafeBase64Escape(encoded))) {
    const std::string text = FormatCursor(*cursor);
    PINKV_CHECK(FormatCursor(ParseCursor(text).value()) == text);
  }
}

void DecodeRecords(std::string_view bytes) {
  CheckingSink sink;
  MemberDecoder decoder(sink);
  std::optional<AnnotationRecord> detail;
  for (ByteReader reader(bytes); !reader.empty();) {
    const Record record = ReadRecord(reader);
    if (!reader.ok()) break;
    const auto* annotation = std::get_if<AnnotationRecord>(&record);
    if (const auto* put = std::get_if<PutRecord>(&record)) {
      DecodeInlineValue(*put, {.key = put->key, .type = put->type}, sink);
    } else if (annotation == nullptr) {
      decoder.AddRecord(record, detail ? &*detail : nullptr, {});
    } else if (annotation->kind == AnnotationKind::kMembersOfKey) {
      decoder.BeginUpdate({.key = annotation->text, .type = annotation->type});
    } else if (annotation->kind == AnnotationKind::kCreated) {
      decoder.BeginFill({.key = annotation->text, .type = annotation->type});
    }
    detail = annotation != nullptr ? std::optional(*annotation) : std::nullopt;
  }
  decoder.EndFill();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  ParseAsCursor(bytes);
  DecodeRecords(bytes);
  return 0;
}

}  // namespace pinkv::changes
