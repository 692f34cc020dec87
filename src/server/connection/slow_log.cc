#include "server/connection/slow_log.h"

namespace pinkv {

constexpr size_t kMaxArgumentCount = 32;
constexpr size_t kMaxArgumentBytes = 128;

void SlowLog::Add(Entry entry, Arguments arguments) {
  entry.id = next_id_++;
  const bool is_abbreviated = arguments.size() > kMaxArgumentCount;
  const size_t count = is_abbreviated ? kMaxArgumentCount - 1 : arguments.size();
  for (const std::string_view argument : arguments.first(count)) {
    std::string& copy = entry.arguments.emplace_back(argument.substr(0, kMaxArgumentBytes));
    if (argument.size() > kMaxArgumentBytes) {
      copy += fmt::format("... ({} more bytes)", argument.size() - kMaxArgumentBytes);
    }
  }
  if (is_abbreviated) {
    entry.arguments.push_back(fmt::format("... ({} more arguments)", arguments.size() - count));
  }
  entries_.push_front(std::move(entry));
  if (entries_.size() > kMaxSlowLogEntryCount) entries_.pop_back();
}

}  // namespace pinkv
