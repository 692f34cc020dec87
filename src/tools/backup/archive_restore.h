// Restores a cluster from an object store. Its primaries download and replay; this process plans.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "streaming/archive/timeline.h"
#include "tools/backup/slot_restorer.h"

namespace pinkv {

// They bound the scratch space and the work that a failover repeats. Each run with a log reads all
// of that log, so those runs are larger.
inline constexpr uint64_t kTargetArchiveRunBytes = 4 * kGiB;
inline constexpr uint64_t kTargetReplayRunBytes = 32 * kGiB;

// By default, the latest restorable time or the newest backup.
struct ArchiveSelection {
  SlotSet slots = SlotSet::All();
  std::optional<UnixMillis> time{};
  std::optional<uint32_t> generation{};
};

// The plans have each selected slot once, so there is at least one.
Result<std::vector<archive::RestorePlan>> PlanArchiveRestore(archive::ArchiveKind kind,
                                                             const archive::Catalog& catalog,
                                                             const ArchiveSelection& selection);

// With the guarantees of RestoreBackup.
Task<Status> RestoreArchive(const ClusterAccess& cluster, archive::Archive& source,
                            std::span<const archive::RestorePlan> plans, bool replaces_keys,
                            BackupProgress& progress, SlotSet& restored_slots,
                            RestoreReport& report);

// Does in this process what the primaries of a restore do, and discards the files. Creates and
// removes `scratch_directory`.
Task<Status> VerifyArchive(archive::Archive& source, std::span<const archive::RestorePlan> plans,
                           std::string scratch_directory, BackupProgress& progress);

}  // namespace pinkv
