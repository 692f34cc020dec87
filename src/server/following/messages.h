// The messages of PeerService::kFollowing. See docs/formats/following.md.
//
// A connection carries any number of requests, each after the previous reply. Only a primary
// answers, and only with what is committed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "storage/log/batch.h"
#include "storage/store/source_state.h"

namespace pinkv::following {

// Gets a StateReply.
struct StateRequest {
  SlotSet slots;
  bool has_positions = true;
};

// Of a standby's primary. It describes committed data.
struct StandbyProgress {
  // Empty if nothing is known to delay it.
  std::string DescribeDelay() const {
    if (!store_error.empty()) return store_error;
    if (!follower_error.empty()) return follower_error;
    if (!load_error.empty()) return load_error;
    return waiting_slots.empty() || is_loading ? "" : "the archive has no newer snapshot yet";
  }

  SlotSet slots;  // Those that it describes.
  SlotSet unloaded_slots;
  SlotSet waiting_slots;        // For a load: the unloaded ones, and those after a gap.
  SlotSet retired_slots;        // The source has stopped their writes.
  bool is_loading = false;      // Otherwise the archive cannot restore `waiting_slots` now.
  bool awaits_handoff = false;  // Slots have left a shard of the source, and not arrived yet.
  std::optional<UnixMillis> source_time;         // The lowest among the loaded slots.
  std::map<ShardId, LogPosition> log_positions;  // The lowest in each shard of the source.
  std::string store_error;
  std::string follower_error;
  std::string load_error;
};

struct StateReply {
  SlotSet slots;  // Those of the request that the shard owns.
  SourceState state;
  uint64_t key_count = 0;
  SlotSet slots_without_position{};
  std::optional<StandbyProgress> standby{};
};

// The numbers are sent.
enum class SessionAction : uint8_t {
  kBegin,  // Requires empty slots.
  kAttach,
  kClear,
  kFinish,
  kAbort,
  kBeginReplacing,  // The slots may have keys, and may be retired.
  kRetire,          // Leaves out the slots that follow a source.
};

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
