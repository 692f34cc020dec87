#include "simulation/environment/simulated_network.h"

#include <algorithm>

#include "base/check.h"
#include "simulation/environment/tcp_stack.h"

namespace pinkv {

void SimulatedNetwork::AddAddress(const std::string& address, uint16_t first_port,
                                  std::string_view machine) {
  shared_addresses_[{address, first_port}] = &GetHost(machine);
}

void SimulatedNetwork::RejectConnections(std::string_view from, std::string_view to) {
  GetMutableLink(from, to).rejects_connections = true;
}

void SimulatedNetwork::BlockPorts(std::string_view from, std::string_view to,
                                  std::set<uint16_t> ports, bool is_silent) {
  Link& link = GetMutableLink(from, to);
  (is_silent ? link.silent_ports : link.rejected_ports).merge(ports);
}

void SimulatedNetwork::BlockLink(std::string_view from, std::string_view to) {
  GetMutableLink(from, to).is_blocked = true;
}

void SimulatedNetwork::UnblockLink(std::string_view from, std::string_view to) {
  GetMutableLink(from, to).is_blocked = false;
  RetransmitHeldPackets();
}

void SimulatedNetwork::IsolateHost(std::string_view host) {
  for (const auto& [other, stack] : hosts_) {
    if (other == host) continue;
    BlockLink(host, other);
    BlockLink(other, host);
  }
}

void SimulatedNetwork::SetLinkDelay(std::string_view from, std::string_view to, Duration delay) {
  GetMutableLink(from, to).delay = delay;
}

void SimulatedNetwork::HealLinks() {
  links_.clear();
  RetransmitHeldPackets();
}

void SimulatedNetwork::ResetConnections(std::string_view first, std::string_view second) {
  GetHost(first).ResetConnectionsTo(GetHost(second));
  GetHost(second).ResetConnectionsTo(GetHost(first));
}

void SimulatedNetwork::Transmit(TcpStack& from, TcpStack& to, size_t byte_count,
                                SimulatedClock::Callback deliver) {
  from.sent_bytes_ += byte_count;
  from.busy_until_ = std::max(from.busy_until_, clock_.now()) +
                     ComputeServiceTime(byte_count, options_.bytes_per_second);
  const MonotonicTime arrival = from.busy_until_ + GetLink(from, to).delay +
                                random_.DrawDuration(options_.min_latency, options_.max_latency);
  clock_.ScheduleAt(arrival, [this, packet = Packet{&from, &to, std::move(deliver)}]() mutable {
    if (packet.to->is_powered_ && !GetLink(*packet.from, *packet.to).is_blocked) {
      packet.deliver();
    } else {
      held_packets_.push_back(std::move(packet));
    }
  });
}

void SimulatedNetwork::RetransmitHeldPackets() {
  for (Packet& packet : std::exchange(held_packets_, {})) {
    Transmit(*packet.from, *packet.to, 0, std::move(packet.deliver));
  }
}

TcpStack* SimulatedNetwork::FindServer(const std::string& host, uint16_t port) const {
  if (const auto entry = hosts_.find(host); entry != hosts_.end()) return entry->second;
  auto entry = shared_addresses_.upper_bound({host, port});
  return entry != shared_addresses_.begin() && std::prev(entry)->first.first == host
             ? std::prev(entry)->second
             : nullptr;
}

TcpStack& SimulatedNetwork::GetHost(std::string_view name) const {
  const auto host = hosts_.find(name);
  PINKV_CHECK(host != hosts_.end(), "unknown host {}", name);
  return *host->second;
}

SimulatedNetwork::Link SimulatedNetwork::GetLink(const TcpStack& from, const TcpStack& to) const {
  const auto link = links_.find({&from, &to});
  return link == links_.end() ? Link() : link->second;
}

SimulatedNetwork::Link& SimulatedNetwork::GetMutableLink(std::string_view from,
                                                         std::string_view to) {
  return links_[{&GetHost(from), &GetHost(to)}];
}

}  // namespace pinkv
