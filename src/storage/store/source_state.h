// The stored state of slots that follow an outside source: a live Redis, or another cluster's
// archive. Requires format level 5. See docs/formats/following.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/slots.h"

namespace pinkv {

// Every checkpoint holds the positions of all slots.
inline constexpr size_t kMaxSourcePositionBytes = 1024;

// The numbers of both enumerations are stored.
enum class SourceKind : uint8_t {
  kImport,
  kStandby,
  kRetired,  // The cluster's standby has been promoted. The session has no follower.
};
enum class SessionState : uint8_t { kFollowing, kFinished, kAborted };

// An ended session stays with its slots, so that a delayed request cannot begin it again.
struct SourceSession {
  uint64_t number = 0;  // From 1. The same on all slots of the cluster.
  SourceKind kind = SourceKind::kImport;
  SessionState state = SessionState::kFollowing;
  std::string source;
  uint64_t follower_id = 0;  // Of the only writer whose transactions are accepted.

  bool operator==(const SourceSession&) const = default;
};

struct SessionSlots {
  SlotSet slots;
  SourceSession session;

  bool operator==(const SessionSlots&) const = default;
};

struct SlotPosition {
  SlotId slot;
  uint64_t sequence = 0;  // Of the source's last transaction that the slot has.
  std::string position;   // Defined by the follower.

  bool operator==(const SlotPosition&) const = default;
};

struct SourceState {
  std::vector<SessionSlots> sessions;   // Their slots are disjoint.
  std::vector<SlotPosition> positions;  // Of slots that follow, in ascending order.

  bool operator==(const SourceState&) const = default;
};

// A part of a ShardChange.
struct SourceChange {
  SlotSet slots;
  SourceSession session;  // Unless its state is kFollowing, the positions are erased.
  uint64_t sequence = 0;  // Unless 0, it and `position` replace those of each slot.
  std::string position{};
};

}  // namespace pinkv
