// The long replies of one port that every connecting client asks for, already encoded.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <utility>

#include "base/units.h"

namespace pinkv {

enum class CachedReply : uint8_t { kSlots, kShards, kNodes, kRoutingCommands, kCommands };

class ReplyCache {
 public:
  struct Entry {
    std::string bytes;
    uint64_t version = 0;
    MonotonicTime expiry_time;
  };

  Entry& GetEntry(CachedReply reply, bool is_resp3) {
    return entries_.at(2 * std::to_underlying(reply) + (is_resp3 ? 1 : 0));
  }
  // An entry with another version is invalid.
  uint64_t version() const { return version_; }
  void Invalidate() { ++version_; }

 private:
  std::array<Entry, 2 * (size_t{std::to_underlying(CachedReply::kCommands)} + 1)> entries_;
  uint64_t version_ = 1;
};

}  // namespace pinkv
