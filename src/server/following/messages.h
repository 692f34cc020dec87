// The messages of PeerService::kFollowing. See docs/formats/following.md.
//
// A connection carries any number of requests, each after the previous reply. Only a primary
// answers, and only with what is committed.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "storage/store/source_state.h"

namespace pinkv::following {

// Gets a StateReply.
struct StateRequest {
  SlotSet slots;
};

struct StateReply {
  SlotSet slots;  // Those of the request that the shard owns.
  SourceState state;
  uint64_t key_count = 0;
};

// The numbers are sent.
enum class SessionAction : uint8_t { kBegin, kAttach, kClear, kFinish, kAbort };

// Gets a ChangeReply. Repeating it has no effect.
struct ChangeRequest {
  SessionAction action{};
  // Its session is the result. Only kClear has a sequence, which exceeds those of all its slots.
  SourceChange change;
};

struct ChangeReply {
  SlotSet slots;                   // Those that are done. The others are elsewhere or in transit.
  std::optional<Error> refusal{};  // Nothing was changed, and a repetition would fail too.
};

// Consecutive transactions of one slot, encoded as in source_transactions.h.
struct SlotBatch {
  SlotId slot;
  uint64_t first_sequence = 0;
  std::string_view transactions;
};

// Gets an ApplyReply. The slots of its batches differ.
struct ApplyRequest {
  uint64_t follower_id = 0;
  std::vector<SlotBatch> batches;
};

// A prefix of that batch may be committed.
struct BatchFailure {
  SlotId slot;
  Error error;
};

struct ApplyReply {
  std::vector<BatchFailure> failures;  // Every other batch is committed.
};

using FollowingRequest = std::variant<StateRequest, ChangeRequest, ApplyRequest>;

}  // namespace pinkv::following
