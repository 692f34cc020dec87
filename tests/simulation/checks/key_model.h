// The sequential specification of one key. It shares no code with src/server/commands.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/units.h"
#include "simulation/checks/stream_model.h"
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
  kHPExpireAt,       // Absolute expiry, fields. The reply has 1 also if that time has passed.
  kHSetEx,           // Absolute expiry, pairs of field and value.
  kHPersist,         // Fields.
  kHPExpireTime,     // Fields.
  kZAdd,             // Pairs of score and member.
  kZIncrBy,          // Increment, member.
  kZRem,             // Members.
  kZPopMin,          // Count.
  kZRemRangeByRank,  // First rank, last rank.
  kZScore,           // Member.
  kZRank,            // Member.
  kZCard,
  kZRange,     // First and last rank, both not negative. The reply includes the scores.
  kSAdd,       // Members.
  kSRem,       // Members.
  kSIsMember,  // Member.
  kSCard,
  kSMembers,
  kLPush,      // Elements.
  kRPush,      // Elements.
  kLPop,       // Count.
  kRPop,       // Count.
  kBLPop,      // It has a short timeout, and its reply omits the key.
  kRPopLPush,  // The key is also the destination.
  kLTrim,      // First index, last index.
  kLRem,       // Count, which is not negative, and element.
  kLInsert,    // Pivot, and the element that follows it.
  kLRange,     // First index, last index.
  kLIndex,     // Index.
  kLLen,
  // These treat a string as an array of tokens of one size, in which gaps hold zero bytes.
  kSetTokens,  // The only token.
  kAppend,     // Token.
  kSetRange,   // Byte offset of an element, token.
  kGetTokens,
  kGetRange,  // The first byte of an element, and the last byte of that or a later one.
  kStrLen,
  kStreamRead,  // For both, a StreamOpcode and its arguments.
  kStreamWrite,
  kCopyAndRename,  // A script that replaces the key with a copy of itself.
  kRenameTwice,    // A script that renames the key and renames it back.
  kFlushAll,       // Has no key.
};

struct KeyCommand {
  Opcode opcode = Opcode::kGet;
  Words arguments;

  bool IsWrite() const;
  // Whether it uses the fields of a hash, and therefore decides which of them have expired.
  bool UsesFields() const { return opcode >= Opcode::kHSet && opcode <= Opcode::kHPExpireTime; }
  // The absolute expiry that it gives to a key or to fields.
  std::optional<UnixMillis> FindExpiry() const;
  std::vector<std::string> FormatArguments(const std::string& key) const;
  // ParseWords or ParseTokenSequence, with the members of HGETALL and SMEMBERS sorted.
  Result<Words> ParseReply(ReplyView reply) const;
  std::string ToString() const;
};

// A key is used with the commands of one type only.
struct KeyModel {
  Word value = kNullWord;
  // Sorted pairs of member and value or score, or of byte offset and token.
  std::vector<std::pair<Word, Word>> members;
  Words elements{};  // Of a list.
  UnixMillis expiry = 0;
  StreamModel stream{};
  std::map<Word, UnixMillis> field_expiries{};

  auto operator<=>(const KeyModel&) const = default;

  // Returns the reply. Whether the key or a field has expired is decided by the caller.
  Words Execute(const KeyCommand& command);
  // Both return 0 if there is no such time. A hash ends with its last field.
  UnixMillis GetEndTime() const;
  UnixMillis GetFirstFieldExpiry() const;
  void RemoveExpiredFields(UnixMillis time);
  std::string ToString() const;
};

}  // namespace pinkv
