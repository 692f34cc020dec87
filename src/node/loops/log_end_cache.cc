#include "node/loops/log_end_cache.h"

namespace pinkv {

std::optional<Result<ReadableEnd>> LogEndCache::PollEnd(const std::string& path,
                                                        const std::string& hash_seed) {
  const auto [position, is_new] = entries_.try_emplace(path, runtime_);
  Entry& entry = position->second;
  if (is_new) entry.scope.Spawn(ReadEnd(path, hash_seed, entry));
  return entry.end;
}

void LogEndCache::InvalidateUnreliableEnds() {
  std::erase_if(entries_, [](const auto& entry) {
    const std::optional<Result<ReadableEnd>>& end = entry.second.end;
    return end && *end && (*end)->has_io_error;
  });
}

Task<> LogEndCache::ReadEnd(std::string path, std::string hash_seed, Entry& entry) {
  entry.end = co_await FindReadableEnd(runtime_, scheduler_, std::move(path), std::move(hash_seed));
}

}  // namespace pinkv
