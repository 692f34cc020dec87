#include "node/supervision/port_allocator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <iterator>
#include <limits>
#include <utility>

#include "base/logging.h"
#include "base/serialization.h"
#include "cluster/metadata/failure_domains.h"
#include "cluster/metadata/port_reservations.h"
#include "node/supervision/listen_retry.h"
#include "runtime/async/state_file.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr uint32_t kSavedPortsFormatVersion = 1;

struct SavedPorts {
  std::string address;
  std::vector<PortReservation> reservations;
};

StateFile OpenSavedPorts(NodeLoop& loop) {
  return {loop.runtime, loop.node.options.data_directory, "ports", kSavedPortsFormatVersion};
}

// Empty if the file is missing, unreadable, or from another address.
Task<std::vector<PortReservation>> ReadSavedPorts(NodeLoop& loop) {
  StateFile file = OpenSavedPorts(loop);
  const std::string bytes = (co_await file.Read()).value_or(std::nullopt).value_or("");
  Result<SavedPorts> saved = Decode<SavedPorts>(bytes);
  if (!saved || saved->address != loop.node.options.advertised_host) co_return {};
  co_return std::move(saved->reservations);
}

// The ports without which the nodes at `address` cannot start. They are free while one is stopped.
std::set<uint32_t> ListFixedPorts(const ClusterView& view, std::string_view address) {
  std::set<uint32_t> ports;
  for (const auto& [name, node] : view.nodes) {
    const Endpoint& seed = node.record.seed_endpoint;
    if (seed.host == address)
      ports.insert({seed.port, uint32_t{seed.port} + kMonitoringPortOffset});
  }
  return ports;
}

bool OverlapsOtherReservation(const std::set<PortReservation>& reservations,
                              const PortReservation& candidate) {
  const uint16_t port = candidate.client_port;
  for (auto other = reservations.lower_bound({.client_port = static_cast<uint16_t>(port - 1)});
       other != reservations.end() && other->client_port <= port + 1; ++other) {
    if (*other != candidate) return true;
  }
  return false;
}

}  // namespace

PortAllocator::PortAllocator(NodeLoop& loop, const std::map<ShardId, CopyIdentity>& copies)
    : loop_(loop), update_permit_(loop.runtime, 1), scope_(loop.runtime) {
  for (const auto& [shard, copy] : copies) {
    if (copy.client_port != 0)
      stored_ports_.insert({copy.client_port, shard, loop.node.options.port});
  }
  scope_.Spawn(ReserveStoredPorts());
}

Task<> PortAllocator::ReserveStoredPorts() {
  while (true) {
    if (const auto permit = co_await update_permit_.Acquire(); co_await UpdateReservations()) break;
    co_await loop_.runtime.Sleep(kRetryDelay);
  }
}

Task<Result<uint16_t>> PortAllocator::AllocatePorts(ShardId shard, uint16_t preferred_port) {
  const Request& request = requests_[shard] = {preferred_port};
  const absl::Cleanup remove_request = [&] { requests_.erase(shard); };
  const auto permit = co_await update_permit_.Acquire();
  while (!request.result) {
    const Status status = co_await UpdateReservations();
    if (status || status.error().code == ErrorCode::kConflict) continue;
    // The others would each wait for the same timeout.
    for (auto& [other_shard, other] : requests_) {
      if (other.result) continue;
      other.result = MakeError(ErrorCode::kUnavailable, "cannot reserve ports: {}", status.error());
    }
  }
  co_return *request.result;
}

Task<Status> PortAllocator::UpdateReservations() {
  const NodeOptions& options = loop_.node.options;
  MetadataStore& metadata = *loop_.metadata;
  if (!saved_ports_) saved_ports_ = co_await ReadSavedPorts(loop_);
  std::set<PortReservation> taken_ports;
  for (const std::string& alias : ListAliases()) {
    CO_ASSIGN_OR_RETURN(const auto others, co_await PortReservations::Fetch(metadata, alias));
    taken_ports.insert(others.entries().begin(), others.entries().end());
  }
  CO_ASSIGN_OR_RETURN(auto reservations,
                      co_await PortReservations::Fetch(metadata, options.advertised_host));
  for (const PortReservation& port : stored_ports_) reservations.Add(port);
  for (const PortReservation& port : *saved_ports_) reservations.Add(port);
  // Members that version 0.4 has created, whose node is not upgraded yet or has lost its disk
  // since, have no reservation.
  for (const PortReservation& port :
       ListMemberPorts(*loop_.cluster.view(), options.advertised_host)) {
    if (port.seed_port == options.port) reservations.Add(port);
    taken_ports.insert(port);
  }
  std::map<ShardId, Result<uint16_t>> results;
  for (const auto& [shard, request] : requests_) {
    if (request.result) continue;
    const auto is_eligible = [&](uint16_t port) {
      const PortReservation candidate{port, shard, options.port};
      return !OverlapsOtherReservation(reservations.entries(), candidate) &&
             !OverlapsOtherReservation(taken_ports, candidate);
    };
    const Result<uint16_t>& port = results[shard] =
        FindFreePorts(is_eligible, request.preferred_port);
    if (port) reservations.Add({*port, shard, options.port});
  }
  CO_RETURN_IF_ERROR(co_await reservations.Store(metadata));
  co_await SaveOwnPorts(reservations.entries());
  for (auto& [shard, request] : requests_) {
    if (results.contains(shard)) request.result = results.at(shard);
  }
  co_return {};
}

// The file is needed only if etcd loses its data, so no copy fails with it.
Task<> PortAllocator::SaveOwnPorts(const std::set<PortReservation>& reservations) {
  const NodeOptions& options = loop_.node.options;
  SavedPorts saved{.address = options.advertised_host};
  std::ranges::copy_if(reservations, std::back_inserter(saved.reservations),
                       [&](const PortReservation& port) { return port.seed_port == options.port; });
  if (saved.reservations == saved_ports_) co_return;
  StateFile file = OpenSavedPorts(loop_);
  if (const Status status = co_await file.Write(Encode(saved)); !status) {
    co_return LogWarning("cannot save the node's port reservations: {}", status.error());
  }
  saved_ports_ = std::move(saved.reservations);
}

// Nodes of one host with the same seed port cannot be listening on each other's addresses.
std::set<std::string> PortAllocator::ListAliases() const {
  const NodeOptions& options = loop_.node.options;
  const ClusterView& view = *loop_.cluster.view();
  const NodeLocation self = GetLocation(view, options.name, options.advertised_host);
  std::set<std::string> addresses;
  for (const auto& [name, node] : view.nodes) {
    const Endpoint& seed = node.record.seed_endpoint;
    if (seed.host != self.address && seed.port != options.port &&
        ShareDomain(FailureDomain::kHost, self, GetLocation(view, node.record))) {
      addresses.insert(seed.host);
    }
  }
  return addresses;
}

Result<uint16_t> PortAllocator::FindFreePorts(const std::function<bool(uint16_t)>& is_eligible,
                                              uint16_t preferred_port) {
  const NodeOptions& options = loop_.node.options;
  const std::set<uint32_t> fixed_ports =
      ListFixedPorts(*loop_.cluster.view(), options.advertised_host);
  // An error other than a port in use is not specific to the port, and RunCopy reports it.
  const auto is_free = [&](uint32_t port) {
    return is_eligible(port) && !fixed_ports.contains(port) && !fixed_ports.contains(port + 1) &&
           !IsPortInUse(loop_.ListenOnPort(port)) && !IsPortInUse(loop_.ListenOnPort(port + 1));
  };
  if (preferred_port != 0 && is_free(preferred_port)) return preferred_port;
  const uint32_t first_port = options.port + kCopyPortOffset;
  for (uint32_t port = first_port; port < std::numeric_limits<uint16_t>::max(); port += 2) {
    if (is_free(port)) return port;
  }
  return MakeError(ErrorCode::kLimitExceeded,
                   "every pair of ports from {} upward is in use or has belonged to another shard; "
                   "restart the node with a lower `port`",
                   first_port);
}

}  // namespace pinkv
