// What a standby stores in its slots and in the archive. See docs/formats/following.md.
#pragma once

#include <optional>
#include <string>

#include "storage/store/store_view.h"
#include "streaming/archive/archive.h"

namespace pinkv::standby {

// Encoded in SourceSession::source.
struct StandbySource {
  ObjectLocation location;
  uint64_t archive_id = 0;
};

// Encoded in SlotPosition::position. The slot has the writes up to `point` in the log of `shard`.
struct StandbyPosition {
  ShardId shard;
  archive::LogPoint point;
  bool is_outdated = false;  // The log does not continue there, so the slot must be loaded again.
};

// Nullopt unless the slot has been loaded. A lost slot has none, unless it is an outdated one.
std::optional<StandbyPosition> FindStandbyPosition(const StoreView& store, SlotId slot);
// The owned slots that follow an archive.
SlotSet GetStandbySlots(const StoreView& store);

// The header of the object that tells an archive's cluster that a standby has replaced it.
struct PromotionMark {
  uint64_t cluster_id = 0;  // Of the standby.
  UnixMillis time = 0;
};

Task<Result<std::optional<PromotionMark>>> FindPromotionMark(archive::Archive& archive);
// Fails with kAlreadyExists if the archive has one.
Task<Status> WritePromotionMark(archive::Archive& archive, PromotionMark mark);

}  // namespace pinkv::standby
