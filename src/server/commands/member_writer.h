// Writes members as reply elements.
#pragma once

#include "server/commands/command.h"
#include "server/commands/member.h"

namespace pinkv {

enum class MemberParts { kName, kValue, kNameAndValue, kNameAndScore };

// Usable as a Collection::Visitor.
class MemberWriter {
 public:
  // With `nests_pairs`, each pair is an array of its own.
  MemberWriter(ReplyWriter& reply, MemberParts parts, bool nests_pairs = false)
      : reply_(reply), parts_(parts), nests_pairs_(nests_pairs && is_pair()) {}

  void WriteArrayHeader(uint64_t member_count) const {
    reply_.WriteArrayHeader(is_pair() && !nests_pairs_ ? 2 * member_count : member_count);
  }

  // Returns false once the reply is too large, which makes ExecuteCommand fail.
  bool operator()(const CollectionMember& member) const {
    using enum MemberParts;
    if (nests_pairs_) reply_.WriteArrayHeader(2);
    if (parts_ == kName || is_pair()) reply_.WriteBulkString(member.name);
    if (parts_ == kValue || parts_ == kNameAndValue) reply_.WriteBulkString(member.value);
    if (parts_ == kNameAndScore) reply_.WriteDouble(member.score);
    return reply_.CheckSize().has_value();
  }

 private:
  bool is_pair() const { return parts_ >= MemberParts::kNameAndValue; }

  ReplyWriter& reply_;
  MemberParts parts_;
  bool nests_pairs_;
};

}  // namespace pinkv
