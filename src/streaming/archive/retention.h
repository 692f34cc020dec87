// Deletes the objects that no restorable time, kept backup or registered reader needs.
//
// Any number of processes may do so at once, with outdated catalogs too: see the invariants in
// layout.h. A name goes before the objects that it refers to.
//
// A pass announces its deletions and then lists the readers. A reader registers and then lists the
// announcements. So at least one of them sees the other.
#pragma once

#include <algorithm>
#include <set>

#include "streaming/archive/catalog.h"
#include "streaming/archive/timeline.h"

namespace pinkv::archive {

struct RetentionPolicy {
  Duration log_retention{};  // Every time this far back from the latest restorable one stays so.
  Duration retention{};      // Backups are kept for this long.

  // The time between two backups of a continuous archive.
  Duration GetBackupInterval() const { return std::min<Duration>(24h, log_retention / 2); }
};

// One pass over a continuous archive, which also adds its periodic backups. Returns the start of
// the latest restorable interval, or 0. Deletes nothing while the archive does not advance.
Task<Result<UnixMillis>> ApplyRetention(Archive& archive, RetentionPolicy policy);

// For an archive without a log: deletes the backups of `catalog` other than `kept_sequences`. No
// backup that may still succeed uses a snapshot of `catalog` that its backups do not name.
Task<Status> PruneBackups(Archive& archive, Catalog catalog, std::set<uint64_t> kept_sequences);

// For a reader that has registered the time of `plans`. Returns plans for the same slots and time
// whose objects stay, and fails if a pass has deleted that state, or may be deleting it.
Task<Result<std::vector<RestorePlan>>> ConfirmPlans(Archive& archive,
                                                    std::span<const RestorePlan> plans);

// Keeps what a restore to `time` needs, for as long as it runs and for up to an hour longer. If the
// store refuses the registration, as under read-only credentials, the reader goes on without it.
class ReaderRegistration {
 public:
  ReaderRegistration(Archive& archive, UnixMillis time);

  Task<> Register();
  Task<> Unregister();
  // For a reader that follows the log. It takes effect at the next renewal.
  void set_time(UnixMillis time) { time_ = time; }
  // Runs by itself every ten minutes.
  Task<> Renew();

 private:
  Task<> RenewPeriodically();

  Archive& archive_;
  UnixMillis time_;
  std::vector<std::string> names_;
  TaskScope scope_;
};

}  // namespace pinkv::archive
