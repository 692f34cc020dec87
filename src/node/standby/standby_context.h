// What the loader and the follower of one primary share, during one PrimaryTerm and one session.
#pragma once

#include <optional>

#include "node/standby/standby_formats.h"
#include "server/following/messages.h"
#include "server/following/primary_term.h"
#include "streaming/changes/cursor.h"

namespace pinkv {
struct ClientPort;
}

namespace pinkv::standby {

struct StandbyContext {
  CopyContext& copy;
  ClientPort& port;
  Migrator& migrator;
  const following::PrimaryTerm& term;
  const SourceSession& session;
  archive::Archive& archive;
  following::StandbyProgress& progress;
  std::vector<changes::LogTrack>& tracks;  // The follower's, as of `progress`.

  // Rises when a load is appended to the log. The follower then reads the positions again.
  uint64_t load_count = 0;
  // From which each of them needs the archive's log.
  std::optional<UnixMillis> load_time{};
  std::optional<UnixMillis> follower_time{};
  // The loader has found a later state of them than their log leads to. The follower takes them.
  SlotSet superseded_slots{};
};

}  // namespace pinkv::standby
