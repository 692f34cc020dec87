// The messages of PeerService::kValueRead. See docs/formats/peer-protocol.md.
//
// Both sides send one message per loop turn at most. Each read gets one reply, in any order.
#pragma once

#include <string>
#include <vector>

#include "runtime/pacing/read_load_meter.h"
#include "storage/store/store_repair.h"

namespace pinkv {

// The requester closes a connection after this time without a read, and the server after twice it.
inline constexpr Duration kPeerReadIdleTimeout = 60s;

struct PeerReadRequest {
  struct Read {
    uint64_t id = 0;
    RecordAddress record;
  };

  EpochHistory history;  // Of the requester's applied log.
  std::vector<Read> reads;
  // Instead of reads. The answer is a CachePage, which continues the connection's previous one.
  bool asks_for_cache_page = false;
};

struct PeerReadReply {
  struct Read {
    uint64_t id = 0;
    std::string record;  // An encoded PutRecord without an expiry, or empty for a miss.
  };

  ReadLoad load;  // Of the server's node.
  std::vector<Read> reads;
};

}  // namespace pinkv
