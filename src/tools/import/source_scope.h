// The part of a source's data that one stream or snapshot may contain.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/slots.h"

namespace pinkv {

// Fails with kInProgress. `evidence` says how it showed.
std::unexpected<Error> MakeReshardingError(std::string_view evidence);

// A quoted and abbreviated `key`, for messages.
std::string QuoteKey(std::string_view key);

class SourceScope {
 public:
  // Without `database`, database 0 is imported, and a key of any other one is an error.
  SourceScope(const SlotSet& slots, std::optional<uint32_t> database);

  // Fails with kLimitExceeded if the keys of `database` are neither imported nor left out by
  // choice.
  Result<bool> ImportsDatabase(uint64_t database) const;
  // Fails with MakeReshardingError for a slot of another shard.
  Result<SlotId> FindSlot(std::string_view key) const;

 private:
  std::bitset<kSlotCount> slots_;
  std::optional<uint32_t> database_;
};

}  // namespace pinkv
