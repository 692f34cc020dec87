// Turns a value in Redis' serialization into the commands that create it, in parts of bounded size.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "server/commands/dump_payload.h"
#include "tools/import/member_batch.h"
#include "tools/import/stream_value_converter.h"

namespace pinkv {

struct SerializedKey {
  std::string_view name;
  UnixMillis deadline = kNoExpiry;
  uint8_t rdb_type = 0;
  uint16_t rdb_version = 0;
  std::string_view bytes;  // They start with the value.
};

class ValueConverter {
 public:
  // The views of `key` outlive the conversion. The commands require that the key does not exist.
  void Begin(const SerializedKey& key);

  // Returns true after the last part. kLimitExceeded means that pinkv cannot hold the value, and
  // the conversion may go on in order to find its end. Any other error ends it.
  Result<bool> ConvertPart(CommandSink sink);
  // After the last part: the bytes that follow the value. Before it, a suffix of the key's bytes.
  std::string_view remaining() const { return remaining_; }

 private:
  enum class Stage { kStart, kMembers, kStream, kEnd };

  Status Start(CommandSink sink);
  Status ConvertString(CommandSink sink);
  Status ConvertMembers(CommandSink sink);

  SerializedKey key_;
  Stage stage_ = Stage::kEnd;
  std::string_view remaining_;
  std::unique_ptr<PayloadReader> members_;
  MemberBatch batch_;
  std::optional<StreamValueConverter> stream_;
  std::string storage_;
};

// Consumes the self-describing data of a module, which follows the module's id.
void SkipModuleData(ByteReader& reader);

}  // namespace pinkv
