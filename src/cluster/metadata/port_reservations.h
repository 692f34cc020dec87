// The ports of one address that shards have ever had, as etcd records them.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/metadata/cluster_view.h"
#include "cluster/metadata/record_access.h"

namespace pinkv {

// The ports of the members at `address`, whether or not they are reserved.
std::set<PortReservation> ListMemberPorts(const ClusterView& view, std::string_view address);

class PortReservations {
 public:
  // The records that reserve the ports of all members of `view`, for an empty etcd.
  static std::vector<PortRecord> BuildMemberRecords(const ClusterView& view);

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
