// Turns members of one collection into commands of bounded size.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "server/commands/member.h"
#include "tools/import/command_builder.h"

namespace pinkv {

class MemberBatch {
 public:
  // `type` is a hash, list, set or sorted set. `key` outlives the batch's use.
  void Reset(std::string_view key, ValueType type);

  bool IsFull() const;
  // Fails with kLimitExceeded, and adds nothing, if pinkv cannot hold `member`.
  Status Add(const CollectionMember& member);
  // Emits the commands that add the members and their deadlines, if any, and starts the next batch.
  void Emit(CommandSink sink);

 private:
  std::string_view key_;
  ValueType type_ = ValueType::kHash;
  CommandBuilder command_;
  size_t member_count_ = 0;
  // The argument index of a field, and its deadline.
  std::vector<std::pair<size_t, UnixMillis>> field_deadlines_;
};

// Emits nothing for kNoExpiry.
void EmitDeadline(CommandSink sink, std::string_view key, UnixMillis deadline);

// Fails with kLimitExceeded above `max_bytes`. `subject` is, for example, "its value".
Status CheckImportedSize(std::string_view subject, uint64_t size, uint64_t max_bytes);

}  // namespace pinkv
