#include "cluster/metadata/port_reservations.h"

#include <utility>

namespace pinkv {
namespace {

// Bounds the size of a record, and the number of nodes that compete for it. It is part of the keys.
constexpr uint16_t kPortsPerRecord = 100;

}  // namespace

std::set<PortReservation> ListMemberPorts(const ClusterView& view, std::string_view address) {
  std::set<PortReservation> ports;
  for (const auto& [id, shard] : view.shards) {
    for (const Member& member : shard.record.members) {
      if (member.host != address || member.client_port == 0) continue;
      const auto node = view.nodes.find(member.node);
      if (node == view.nodes.end()) continue;
      ports.insert({member.client_port, id, node->second.record.seed_endpoint.port});
    }
  }
  return ports;
}

std::vector<PortRecord> PortReservations::BuildMemberRecords(const ClusterView& view) {
  std::set<std::string> addresses;
  for (const auto& [id, shard] : view.shards) {
    for (const Member& member : shard.record.members) addresses.insert(member.host);
  }
  std::vector<PortRecord> records;
  for (const std::string& address : addresses) {
    PortReservations reservations;
    reservations.address_ = address;
    for (const PortReservation& port : ListMemberPorts(view, address)) reservations.Add(port);
    for (auto& [name, entry] : reservations.records_) records.push_back(std::move(entry.record));
  }
  return records;
}

Task<Result<PortReservations>> PortReservations::Fetch(MetadataStore& metadata,
                                                       std::string address) {
  CO_ASSIGN_OR_RETURN(const MetadataSnapshot snapshot,
                      co_await metadata.List(MakeRecordKey<PortRecord>(address + "/")));
  PortReservations reservations;
  reservations.address_ = std::move(address);
  for (const MetadataEntry& entry : snapshot.entries) {
    CO_ASSIGN_OR_RETURN(const PortRecord record,
                        DecodeRecord<PortRecord>(entry.key, entry.value.value_or("")));
    reservations.entries_.insert(record.reservations.begin(), record.reservations.end());
    reservations.records_[record.name] = {record, entry.revision};
  }
  co_return reservations;
}

void PortReservations::Add(const PortReservation& reservation) {
  if (!entries_.insert(reservation).second) return;
  const std::string name =
      fmt::format("{}/{}", address_, reservation.client_port / kPortsPerRecord * kPortsPerRecord);
  PortRecord& record = records_[name].record;
  record.name = name;
  record.reservations.push_back(reservation);
  changed_names_.insert(name);
}

Task<Status> PortReservations::Store(MetadataStore& metadata) const {
  for (const std::string& name : changed_names_) {
    const auto& [record, revision] = records_.at(name);
    CO_RETURN_IF_ERROR(co_await SwapRecord(metadata, record, revision));
  }
  co_return {};
}

}  // namespace pinkv
