// The ports of one address that shards have ever had, as etcd records them.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/metadata/record_access.h"

namespace pinkv {

class PortReservations {
 public:
  // Linearizable.
  static Task<Result<PortReservations>> Fetch(MetadataStore& metadata, std::string address);

  const std::set<PortReservation>& entries() const { return entries_; }

  // Does nothing if `reservation` is there already.
  void Add(const PortReservation& reservation);
  // Stores the additions, one block of ports at a time. Fails with kConflict if another node has
  // changed such a block since Fetch; earlier blocks then stay stored.
  Task<Status> Store(MetadataStore& metadata) const;

 private:
  std::string address_;
  std::set<PortReservation> entries_;
  std::map<std::string, Versioned<PortRecord>> records_;
  std::set<std::string> changed_names_;
};

}  // namespace pinkv
