// What a salvage could and could not read.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/slots.h"
#include "log/batch.h"

namespace pinkv {

struct SalvageReport {
  LogPosition end;  // The result is the shard's state at this position.
  SlotSet owned_slots;
  uint64_t key_count = 0;
  // The damage that was met. Another copy may have made up for it.
  std::set<std::string> read_errors;
  bool has_io_error = false;  // Unlike a wrong checksum, it may be transient.
  // One sentence for each difference between the result and the shard's state.
  std::vector<std::string> losses;
  Status status;  // The first error that says nothing about the files, and so voids the result.

  void AddReadError(const Error& error) {
    read_errors.insert(error.message);
    if (status && error.code == ErrorCode::kResourceExhausted) status = std::unexpected(error);
  }
};

}  // namespace pinkv
