// The sequential specification of one key. It shares no code with src/commands.
#pragma once

#include <string>
#include <utility>

#include "base/units.h"
#include "simulation/checks/words.h"

namespace pinkv {

// The comments list the arguments after the key.
enum class Opcode {
  kGet,
  kSet,     // Value, and optionally an absolute expiry.
  kIncrBy,  // Increment.
  kDel,
  kPExpireAt,  // Absolute expiry.
  kPersist,
  kPExpireTime,
  kHSet,  // Pairs of field and value.
  kHDel,  // Fields.
  kHGet,  // Field.
  kHLen,
  kHGetAll,
  kZAdd,     // Pairs of score and member.
  kZIncrBy,  // Increment, member.
  kZRem,     // Members.
  kZPopMin,  // Count.
  kZScore,   // Member.
  kZRank,    // Member.
  kZCard,
  kZRange,  // First and last rank, both not negative. The reply includes the scores.
};

struct KeyCommand {
  Opcode opcode = Opcode::kGet;
  Words arguments;

  bool IsWrite() const;
  void AppendTo(std::string& requests, std::string_view key) const;
  // ParseWords, with the fields of HGETALL sorted.
  Result<Words> ParseReply(ReplyView reply) const;
  std::string ToString() const;
};

// A key is used with the commands of one type only.
struct KeyModel {
  Word value = kNullWord;
  std::vector<std::pair<Word, Word>> members;  // Sorted pairs of member and value or score.
  UnixMillis expiry = 0;

  auto operator<=>(const KeyModel&) const = default;

  // Returns the reply. Whether the key has expired is decided by the caller.
  Words Execute(const KeyCommand& command);
  std::string ToString() const;
};

}  // namespace pinkv
