// A node's cap on disk bytes that only leases keep alive (P5).
#pragma once

#include <cstdint>

namespace pinkv {

// Shared by the LeaseRegistry of every copy on the node. Thread-safe.
class LeaseBudget {
 public:
  explicit LeaseBudget(uint64_t cap_bytes);

  uint64_t cap_bytes() const;
  uint64_t GetPinnedBytes() const;
  uint64_t GetRevokedCount() const;
};

}  // namespace pinkv
