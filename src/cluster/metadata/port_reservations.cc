#include "cluster/metadata/port_reservations.h"

#include <utility>

namespace pinkv {
namespace {

// Bounds the size of a record, and the number of nodes that compete for it. It is part of the keys.
constexpr uint16_t kPortsPerRecord = 100;

}  // namespace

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
