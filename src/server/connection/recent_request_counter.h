// Counts the requests that a port has started recently and not finished.
//
// A request stops counting after 100 to 200 ms, so that those behind a held key or a stalled read
// do not keep the others from starting.
#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"

namespace pinkv {

class RecentRequestCounter {
 public:
  // The requests of one connection.
  struct Ticket {
    uint32_t period = 0;
    uint32_t request_count = 0;
  };

  // Replaces the earlier requests of `ticket`.
  void AddRequests(Ticket& ticket, MonotonicTime now, uint32_t request_count) {
    RemoveRequests(ticket);
    ticket = {GetPeriod(now), request_count};
    Ticket& sum = sums_[ticket.period % sums_.size()];
    if (sum.period != ticket.period) sum = {ticket.period};
    sum.request_count += request_count;
  }

  void RemoveRequests(Ticket& ticket) {
    if (ticket.request_count == 0) return;
    Ticket& sum = sums_[ticket.period % sums_.size()];
    if (sum.period == ticket.period) sum.request_count -= ticket.request_count;
    ticket = {};
  }

  uint32_t CountRequests(MonotonicTime now) const {
    const uint32_t period = GetPeriod(now);
    uint32_t count = 0;
    for (const Ticket& sum : sums_)
      count += period - sum.period < sums_.size() ? sum.request_count : 0;
    return count;
  }

 private:
  static uint32_t GetPeriod(MonotonicTime now) {
    return static_cast<uint32_t>(now.time_since_epoch() / 100ms);
  }

  std::array<Ticket, 2> sums_;
};

}  // namespace pinkv
