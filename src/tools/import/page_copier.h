// Copies keys by reading them from a server, as a client does.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/import/key_problems.h"
#include "tools/import/member_batch.h"
#include "tools/import/shard_writer.h"
#include "tools/import/value_converter.h"
#include "tools/redis/redis_connection.h"

namespace pinkv {

class PageCopier {
 public:
  // All outlive it.
  PageCopier(Runtime& runtime, RedisConnection& connection, const SourceScope& scope,
             ShardWriter& writer)
      : runtime_(runtime), connection_(connection), scope_(scope), writer_(writer) {}

  const KeyProblems& problems() const { return problems_; }

  // Replaces the keys, because SCAN may return one twice. A key that expires meanwhile may be
  // missing or incomplete, but then has its deadline.
  Task<Status> CopyKeys(std::vector<std::string> names);

 private:
  struct CollectionCommands;

  struct ScannedKey {
    std::string name;
    SlotId slot;
    const CollectionCommands* commands = nullptr;  // Null if only DUMP can read its type.
    UnixMillis deadline = kNoExpiry;
    bool exists = true;
    uint64_t size = 0;  // In members, or in bytes for a string.
  };

  static const CollectionCommands* FindCommands(std::string_view type_name);

  Task<Status> ReadTypesAndDeadlines(std::vector<ScannedKey>& keys);
  Task<Status> ReadSizes(std::vector<ScannedKey>& keys);
  Task<Status> CopyDumps(std::span<const ScannedKey> keys);
  Task<Status> LoadPayload(const ScannedKey& key, std::string_view payload);
  Task<Status> CopyInParts(const ScannedKey& key);
  Task<Result<std::vector<UnixMillis>>> ReadFieldDeadlines(const ScannedKey& key,
                                                           const std::vector<std::string>& page);
  Status LoadPage(const ScannedKey& key, const std::vector<std::string>& page,
                  const std::vector<UnixMillis>& field_deadlines);

  Runtime& runtime_;
  RedisConnection& connection_;
  const SourceScope& scope_;
  ShardWriter& writer_;
  std::optional<bool> has_absolute_deadlines_;
  KeyProblems problems_;
  ValueConverter converter_;
  MemberBatch batch_;
};

}  // namespace pinkv
