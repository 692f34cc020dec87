// The incarnations that other members have asked this copy to remember on its disk, because etcd
// does not have them, or because they rely on an orderly stop. See incarnation_table.h.
#pragma once

#include <map>
#include <vector>

#include "cluster/membership/copy_context.h"
#include "cluster/membership/incarnation_table.h"
#include "runtime/async/state_file.h"

namespace pinkv {

class StoredIncarnations {
 public:
  StoredIncarnations(CopyContext& context, IncarnationTable& table);

  // Call it once, before anything else. It merges the file into the table.
  Task<Status> Load();
  // Returns once the table is durable.
  Task<Status> StoreTable();
  // Remembers a start of `copy` without etcd. It is durable after the next StoreTable.
  void AddUnregistered(CopyId copy, const Incarnation& incarnation);
  bool MayHaveUnregistered() const {
    return !content_.unregistered.empty() || content_.has_lost_entries;
  }
  // The newest kMaxUnregisteredIncarnationCount of those. Fails if the file has ever been damaged.
  Result<std::vector<Incarnation>> ListUnregistered(CopyId copy) const;

 private:
  struct Content {
    IncarnationMap newest;
    std::map<CopyId, std::vector<Incarnation>> unregistered;  // Each is sorted.
    bool has_lost_entries = false;
  };

  CopyContext& context_;
  IncarnationTable& table_;
  StateFile file_;
  Content content_;
};

}  // namespace pinkv
