// An online linearizability check for values that are overwritten: strings and hash fields.
//
// Each register has a logical clock that ticks before a request is sent and after it ends. A
// write's start time is also its version number. Invariants:
//   - A version has taken effect by its `effective_by` time: its acknowledgement or the first
//     reply that showed it. A write with an unknown outcome has no such time until it is seen.
//   - If A took effect before the start of a request that wrote or saw B, then A precedes B, and no
//     request that starts after B took effect may see A.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <limits>
#include <optional>
#include <vector>

#include "base/encoding.h"
#include "load/striped.h"
#include "load/verdict.h"

namespace pinkv::bench {

// What a reply shows of a register. For a write, it is the state just before that write.
struct Observation {
  bool is_present = false;
  std::optional<uint32_t> version;  // Only if the reply has the value.
};

// Thread-safe. Every register starts present, at version 0.
class RegisterModel {
 public:
  enum class Access : uint8_t { kRead, kStore, kDelete };

  explicit RegisterModel(size_t register_count) : registers_(register_count) {}

  // Call before sending a request. Returns its start time.
  uint32_t BeginAccess(uint64_t id, Access access);
  // Call exactly once for each BeginAccess.
  Verdict FinishAccess(uint64_t id, Access access, uint32_t start_time, Outcome outcome,
                       std::optional<Observation> observation);

  // Both require that no access is pending.
  void EncodeTo(std::string& output) const;
  void DecodeFrom(ByteReader& reader);

 private:
  static constexpr uint32_t kNever = std::numeric_limits<uint32_t>::max();

  struct Register {
    uint32_t clock = 0;
    uint32_t pending_count = 0;
    // The only possible state, while the register has no History.
    uint32_t version = 0;
    bool is_present = true;
  };

  struct Version {
    uint32_t number = 0;
    bool is_present = false;
    uint32_t effective_by = kNever;

    bool Matches(const Observation& observation) const {
      return is_present == observation.is_present && number == observation.version.value_or(number);
    }
  };

  struct OverwrittenVersion {
    Version version;
    uint32_t overwritten_by;  // Visible only to requests that started earlier.
    uint32_t recorded_at;     // At least overwritten_by; ascending within a History.
  };

  // Exists while a register has more than one possible state.
  struct History {
    bool Observe(const Observation& observation, uint32_t start_time, uint32_t now);
    void Confirm(Version version, uint32_t start_time, uint32_t now);
    Verdict FinishWrite(uint32_t start_time, Outcome outcome, uint32_t now);
    void Prune(uint32_t finished_start_time, const Register& state);

    absl::InlinedVector<Version, 2> candidates;  // Versions that a new request may see.
    absl::InlinedVector<OverwrittenVersion, 1> overwritten;
    uint32_t prune_time = 0;
    uint32_t older_pending_count = 0;  // Pending accesses that started by prune_time.
  };

  std::vector<Register> registers_;
  Striped<absl::flat_hash_map<uint64_t, History>> histories_;
};

}  // namespace pinkv::bench
