// The most recent slow requests of one port, for SLOWLOG.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "server/commands/command.h"

namespace pinkv {

inline constexpr Duration kSlowLogThreshold = 10ms;
inline constexpr size_t kMaxSlowLogEntryCount = 128;

class SlowLog {
 public:
  struct Entry {
    uint64_t id = 0;
    UnixMillis finished_at = 0;
    Duration duration{};
    std::vector<std::string> arguments;
    std::string client_address;
    std::string client_name;
  };

  // Completes `entry` with an id and an abbreviated copy of `arguments`.
  void Add(Entry entry, Arguments arguments);
  void Clear() { entries_.clear(); }
  // Newest first.
  const std::deque<Entry>& entries() const { return entries_; }

 private:
  std::deque<Entry> entries_;
  uint64_t next_id_ = 0;
};

}  // namespace pinkv
