// Chooses the client and peer ports of a node's copies. Runs on the control loop.
//
// A client with an outdated topology gets no redirect for SCAN or DBSIZE, so an address must never
// pass to another shard. See journal/bug-296-port-passes-to-another-shard.md.
//
// Invariants:
//   - AllocatePorts returns only ports that etcd has reserved for that shard, and for no other.
//   - No reservation ends.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "node/loops/node_loop.h"
#include "node/supervision/data_directory.h"

namespace pinkv {

class PortAllocator {
 public:
  // Reserves the stored ports of `copies` in the background, so they open without etcd. They lack a
  // reservation after an upgrade from version 0.4, and after `pinkv recover-etcd`.
  PortAllocator(NodeLoop& loop, const std::map<ShardId, CopyIdentity>& copies);

  // The client port of a free pair: `preferred_port` if `shard` may have it, or else the lowest.
  // Concurrent calls, which are for different shards, share their requests to etcd.
  Task<Result<uint16_t>> AllocatePorts(ShardId shard, uint16_t preferred_port);
  bool is_allocating() const { return !requests_.empty(); }

  // The client port of a pair that satisfies `is_eligible`, and that no process uses or node needs
  // for its start. It reserves nothing.
  Result<uint16_t> FindFreePorts(const std::function<bool(uint16_t)>& is_eligible,
                                 uint16_t preferred_port = 0);

 private:
  struct Request {
    uint16_t preferred_port = 0;
    std::optional<Result<uint16_t>> result{};
  };

  Task<> ReserveStoredPorts();
  // Stores the missing reservations, and answers the requests. Requires `update_permit_`.
  Task<Status> UpdateReservations();
  Task<> SaveOwnPorts(const std::set<PortReservation>& reservations);
  // The other addresses under which a client may reach this node's ports.
  std::set<std::string> ListAliases() const;

  NodeLoop& loop_;
  std::set<PortReservation> stored_ports_;
  // The content of the file `ports`, once it is read. It includes the ports of former copies.
  std::optional<std::vector<PortReservation>> saved_ports_;
  std::map<ShardId, Request> requests_;
  Semaphore update_permit_;
  TaskScope scope_;
};

}  // namespace pinkv
