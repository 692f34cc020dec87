// A hash index that keeps the names of a MemberList distinct.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "server/commands/member_list.h"

namespace pinkv {

// The index is divided into small hash tables, so that no step rehashes or frees many entries.
class MemberIndex {
 public:
  // `list` is empty and outlives the index. Its charge covers the index.
  MemberIndex(MemberList& list, uint64_t expected_count);

  // Returns the member that has the name of `member`. If there is none, adds `member` to the list
  // and returns null; the caller then checks the list's size.
  CollectionMember* FindOrAdd(const CollectionMember& member);
  // Frees the index in steps. Nothing may be called afterwards.
  Task<Status> Release(CommandContext& context);

 private:
  struct Entry {
    size_t hash = 0;
    CollectionMember* member = nullptr;
  };
  struct Probe {
    size_t hash = 0;
    const CollectionMember* member = nullptr;
  };
  struct StoredHash {
    using is_transparent = void;
    size_t operator()(const auto& key) const { return key.hash; }
  };
  struct NameEquality {
    using is_transparent = void;
    bool operator()(const auto& left, const auto& right) const {
      return left.hash == right.hash && left.member->name == right.member->name;
    }
  };
  using Partition = absl::flat_hash_set<Entry, StoredHash, NameEquality>;

  MemberList& list_;
  std::vector<Partition> partitions_;
};

}  // namespace pinkv
