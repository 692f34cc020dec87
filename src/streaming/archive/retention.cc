#include "streaming/archive/retention.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <ranges>

#include "base/logging.h"
#include "streaming/archive/log_horizon.h"
#include "streaming/archive/snapshot_upload.h"
#include "streaming/archive/time_text.h"

namespace pinkv::archive {
namespace {

constexpr Duration kRegistrationLifetime = 1h;
constexpr Duration kRenewalInterval = 10min;

// The earliest time that a registered reader needs. Deletes the expired registrations.
Task<Result<UnixMillis>> FindReadersTime(Archive& archive) {
  const std::string directory(kReadersDirectory);
  CO_ASSIGN_OR_RETURN(const auto children, co_await archive.ListChildren(directory));
  UnixMillis min_time = INT64_MAX;
  std::vector<std::string> expired_names;
  for (const std::string& child : children) {
    const std::vector<std::string> fields = absl::StrSplit(child, '.');
    UnixMillis expiry = 0;
    UnixMillis time = 0;
    if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &expiry) ||
        !absl::SimpleAtoi(fields[1], &time)) {
      continue;
    }
    if (expiry < archive.runtime().GetUnixTime()) {
      expired_names.push_back(directory + child);
    } else {
      min_time = std::min(min_time, time);
    }
  }
  CO_RETURN_IF_ERROR(co_await archive.DeleteObjects(std::move(expired_names)));
  co_return min_time;
}

// What an unreadable object names is unknown.
Status CheckComplete(const Catalog& catalog) {
  if (catalog.unreadable_objects.empty()) return {};
  return MakeError(ErrorCode::kDataLoss, "nothing is deleted until this is restored or removed: {}",
                   catalog.unreadable_objects.front());
}

// What a pass has announced, and so hidden from new readers, may still have an earlier reader.
struct Announced {
  explicit Announced(Catalog& catalog) : announcements(std::exchange(catalog.announcements, {})) {
    for (const auto& [sequence, backup] : catalog.announced_backups) backups.insert(sequence);
    catalog.backups.merge(catalog.announced_backups);
  }

  std::map<std::string, Deletions> announcements;
  std::set<uint64_t> backups;
};

// The backups that are announced or not `is_kept`, and that no reader needs.
std::vector<uint64_t> SelectExpiredBackups(const Catalog& catalog, const Announced& announced,
                                           UnixMillis readers_time,
                                           const std::function<bool(uint64_t sequence)>& is_kept) {
  std::vector<uint64_t> sequences;
  for (const auto& [sequence, backup] : catalog.backups) {
    if (backup.time < readers_time && (announced.backups.contains(sequence) || !is_kept(sequence)))
      sequences.push_back(sequence);
  }
  return sequences;
}

// `plan_deletions` gets the earliest time that a reader needs. `prune_shards` gets the minimum time
// of the log, once the backups are gone from the archive and from `catalog`.
Task<Status> RunPass(Archive& archive, Catalog& catalog, const Announced& announced,
                     std::function<Deletions(UnixMillis)> plan_deletions,
                     std::function<Task<Status>(UnixMillis)> prune_shards) {
  CO_ASSIGN_OR_RETURN(const UnixMillis earlier_readers_time, co_await FindReadersTime(archive));
  const std::string name =
      fmt::format("{}{:016x}", kDeletionsDirectory, archive.runtime().GetRandom());
  CO_RETURN_IF_ERROR(
      co_await archive.WriteObject(name, Encode(plan_deletions(earlier_readers_time))));
  CO_ASSIGN_OR_RETURN(const UnixMillis readers_time, co_await FindReadersTime(archive));
  const Deletions deletions = plan_deletions(std::min(earlier_readers_time, readers_time));
  archive.runtime().ReachProbe("archive.deletions_planned");

  std::vector<std::string> names;
  for (const uint64_t sequence : deletions.backups) {
    names.push_back(GetBackupName(sequence));
    catalog.backups.erase(sequence);
  }
  CO_RETURN_IF_ERROR(co_await archive.DeleteObjects(std::move(names)));
  CO_RETURN_IF_ERROR(co_await prune_shards(deletions.min_log_time));

  // An interrupted pass has left its announcement. That ends once its deletions are done.
  names = {name};
  for (const auto& [other_name, other] : announced.announcements) {
    if (other.min_log_time <= deletions.min_log_time &&
        std::ranges::none_of(
            other.backups, [&](uint64_t sequence) { return catalog.backups.contains(sequence); })) {
      names.push_back(other_name);
    }
  }
  co_return co_await archive.DeleteObjects(std::move(names));
}

// `kept_sequences` are all snapshots of the shard up to the newest of them.
Task<Status> DeleteUnnamedFiles(Archive& archive, ShardId shard,
                                const std::set<uint64_t>& kept_sequences) {
  std::set<std::string> named_files;
  for (const uint64_t sequence : kept_sequences) {
    CO_ASSIGN_OR_RETURN(const Snapshot snapshot, co_await ReadSnapshot(archive, shard, sequence));
    for (const ArchivedFile& file : snapshot.body.files)
      named_files.insert(GetFileName(shard, file));
  }
  CO_ASSIGN_OR_RETURN(const auto sequences, co_await archive.ListNumbers(GetFileDirectory(shard)));
  for (const uint64_t sequence : sequences) {
    if (sequence > *kept_sequences.rbegin()) break;  // An upload is running.
    const std::string directory = GetFileSubdirectory(shard, sequence);
    CO_ASSIGN_OR_RETURN(const auto children, co_await archive.ListChildren(directory));
    std::vector<std::string> names;
    for (const std::string& child : children) {
      if (!named_files.contains(directory + child.substr(0, child.find('.')))) {
        names.push_back(directory + child);
      }
    }
    CO_RETURN_IF_ERROR(co_await archive.DeleteObjects(std::move(names)));
  }
  co_return {};
}

// Keeps the shard's snapshots that satisfy `is_needed`, and those that a backup names.
Task<Status> DeleteSnapshots(Archive& archive, const Catalog& catalog, ShardId shard,
                             std::function<bool(const SnapshotHeader&)> is_needed) {
  const auto& snapshots = catalog.shards.at(shard).snapshots;
  if (snapshots.empty()) co_return {};
  std::set<uint64_t> kept_sequences;
  for (const auto& [sequence, backup] : catalog.backups) {
    for (const BackupPartReference& part : backup.parts) {
      if (part.shard == shard && snapshots.contains(part.snapshot)) {
        kept_sequences.insert(part.snapshot);
      }
    }
  }
  for (const auto& [sequence, snapshot] : snapshots) {
    if (is_needed(snapshot)) kept_sequences.insert(sequence);
  }
  // The next upload reuses the newest one, so an empty snapshot must succeed it before it goes.
  uint64_t newest = snapshots.rbegin()->first;
  if (!kept_sequences.contains(newest) && snapshots.at(newest).size_bytes > 0) {
    newest = FindNextSnapshotSequence(catalog.backups, shard, newest);
    const Status status = co_await AppendToSeries(archive, GetSnapshotDirectory(shard), newest,
                                                  Encode(SnapshotHeader{}), Encode(SnapshotBody{}));
    if (!status) co_return status.error().code == ErrorCode::kConflict ? Status() : status;
  }
  kept_sequences.insert(newest);
  std::vector<std::string> names;
  for (const auto& [sequence, snapshot] : snapshots) {
    if (!kept_sequences.contains(sequence)) names.push_back(GetSnapshotName(shard, sequence));
  }
  if (names.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await archive.DeleteObjects(std::move(names)));
  archive.runtime().ReachProbe("archive.snapshots_deleted");
  co_return co_await DeleteUnnamedFiles(archive, shard, kept_sequences);
}

Task<Status> DeleteLogBefore(Archive& archive, ShardId shard, uint64_t first_kept_sequence) {
  CO_ASSIGN_OR_RETURN(const auto indexes, co_await archive.ListNumbers(GetLogDirectory(shard)));
  for (const uint64_t index : indexes) {
    if (index * kLogObjectsPerDirectory >= first_kept_sequence) break;
    CO_ASSIGN_OR_RETURN(const auto sequences,
                        co_await archive.ListNumbers(GetLogSubdirectory(shard, index)));
    std::vector<std::string> names;
    for (const uint64_t sequence : sequences) {
      if (sequence < first_kept_sequence) names.push_back(GetLogName(shard, sequence));
    }
    CO_RETURN_IF_ERROR(co_await archive.DeleteObjects(std::move(names)));
  }
  co_return {};
}

// Deletes what ends before `min_time`, apart from the newest log object.
Task<Status> PruneShard(Archive& archive, const Catalog& catalog, ShardId shard,
                        UnixMillis min_time) {
  const std::vector<LogSpan> spans = MakeTimesMonotonic(catalog.shards.at(shard).spans);
  if (spans.empty()) co_return {};
  const LogSpan& span =
      *std::find_if(spans.begin(), spans.end() - 1,
                    [&](const LogSpan& candidate) { return candidate.end.time >= min_time; });
  CO_RETURN_IF_ERROR(co_await DeleteSnapshots(archive, catalog, shard, [&](const auto& snapshot) {
    return snapshot.time >= min_time && snapshot.cut >= span.begin.position;
  }));
  CO_ASSIGN_OR_RETURN(
      const uint64_t sequence,
      co_await SearchLog(archive, shard, span.begin.sequence, span.end.sequence,
                         [&](const LogPoint& end) { return end.time >= min_time; }));
  co_return co_await DeleteLogBefore(archive, shard, sequence);
}

// It consists of the snapshots on which a restore to `time` is based.
Task<Status> AddBackup(Archive& archive, Catalog& catalog, const Timeline& timeline,
                       UnixMillis time) {
  BackupHeader backup{.time = time};
  std::set<std::pair<ShardId, uint64_t>> counted_snapshots;
  for (const RestorePlan& plan : timeline.PlanAvailableSlots(SlotSet::All(), time)) {
    const SnapshotHeader& snapshot = catalog.shards.at(plan.shard).snapshots.at(plan.snapshot);
    backup.parts.push_back({plan.shard, plan.snapshot, plan.slots});
    backup.lost_slots = backup.lost_slots | (snapshot.lost_slots & plan.slots);
    if (counted_snapshots.emplace(plan.shard, plan.snapshot).second) {
      backup.size_bytes += snapshot.size_bytes;
    }
  }
  const uint64_t sequence = catalog.backups.empty() ? 1 : catalog.backups.rbegin()->first + 1;
  CO_RETURN_IF_ERROR(
      co_await AppendToSeries(archive, std::string(kBackupsDirectory), sequence, Encode(backup)));
  catalog.backups[sequence] = std::move(backup);
  co_return {};
}

}  // namespace

Task<Result<UnixMillis>> ApplyRetention(Archive& archive, RetentionPolicy policy) {
  CO_ASSIGN_OR_RETURN(Catalog catalog, co_await LoadCatalog(archive));
  const Announced announced(catalog);
  const Timeline timeline(catalog);
  const std::vector<TimeInterval> intervals = timeline.ListIntervals(SlotSet::All());
  if (intervals.empty()) co_return 0;
  CO_RETURN_IF_ERROR(CheckComplete(catalog));
  const UnixMillis latest_time = intervals.back().until;
  const Duration backup_interval = policy.GetBackupInterval();
  if (catalog.backups.empty() ||
      std::abs(latest_time - catalog.backups.rbegin()->second.time) >= backup_interval / 1ms) {
    CO_RETURN_IF_ERROR(co_await AddBackup(archive, catalog, timeline, latest_time));
  }

  // A backup must expire by its age and by the count of later ones. So a jump of the clocks deletes
  // only one, and a longer interval deletes none.
  const uint64_t newest = catalog.backups.rbegin()->first;
  const uint64_t kept_count = (policy.retention + backup_interval - 1ns) / backup_interval + 1;
  const auto is_kept = [&](uint64_t sequence) {
    return sequence + kept_count > newest ||
           latest_time - catalog.backups.at(sequence).time <= policy.retention / 1ms;
  };
  CO_ASSIGN_OR_RETURN(UnixMillis horizon,
                      co_await FindLogHorizon(archive, catalog, latest_time, policy.log_retention));
  const auto plan_deletions = [&](UnixMillis readers_time) {
    horizon = std::min(horizon, readers_time);
    return Deletions{timeline.FindOldestNeededTime(horizon),
                     SelectExpiredBackups(catalog, announced, readers_time, is_kept)};
  };
  const auto prune_shards = [&](UnixMillis min_time) -> Task<Status> {
    for (const auto& [id, shard] : catalog.shards) {
      CO_RETURN_IF_ERROR(co_await PruneShard(archive, catalog, id, min_time));
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await RunPass(archive, catalog, announced, plan_deletions, prune_shards));
  co_return std::max(intervals.back().from, horizon);
}

Task<Status> PruneBackups(Archive& archive, Catalog catalog, std::set<uint64_t> kept_sequences) {
  CO_RETURN_IF_ERROR(CheckComplete(catalog));
  const Announced announced(catalog);
  const auto plan_deletions = [&](UnixMillis readers_time) {
    return Deletions{.backups = SelectExpiredBackups(
                         catalog, announced, readers_time,
                         [&](uint64_t sequence) { return kept_sequences.contains(sequence); })};
  };
  const auto prune_shards = [&](UnixMillis /*min_time*/) -> Task<Status> {
    for (const auto& [id, shard] : catalog.shards) {
      CO_RETURN_IF_ERROR(co_await DeleteSnapshots(archive, catalog, id,
                                                  [](const SnapshotHeader&) { return false; }));
    }
    co_return {};
  };
  co_return co_await RunPass(archive, catalog, announced, plan_deletions, prune_shards);
}

Task<Result<std::vector<RestorePlan>>> ConfirmPlans(Archive& archive,
                                                    std::span<const RestorePlan> plans) {
  const UnixMillis time = plans.front().time;
  SlotSet slots;
  for (const RestorePlan& plan : plans) slots = slots | plan.slots;
  CO_ASSIGN_OR_RETURN(const Catalog catalog, co_await LoadCatalog(archive));
  if (!plans.front().pieces.empty()) co_return Timeline(catalog).PlanRestore(slots, time);
  if (std::ranges::count(catalog.backups | std::views::values, time, &BackupHeader::time) > 0) {
    co_return std::vector(plans.begin(), plans.end());
  }
  co_return MakeError(ErrorCode::kInvalidArgument,
                      "retention is deleting the backup of {}; select a later one",
                      FormatTime(time));
}

ReaderRegistration::ReaderRegistration(Archive& archive, UnixMillis time)
    : archive_(archive), time_(time), scope_(archive.runtime()) {}

Task<> ReaderRegistration::Register() {
  co_await Renew();
  scope_.Spawn(RenewPeriodically());
}

Task<> ReaderRegistration::Unregister() {
  scope_.CancelAll();
  // After a failure they expire.
  (void)co_await archive_.DeleteObjects(std::exchange(names_, {}));
}

Task<> ReaderRegistration::Renew() {
  Runtime& runtime = archive_.runtime();
  const std::string name =
      fmt::format("{}{}.{}.{:016x}", kReadersDirectory,
                  runtime.GetUnixTime() + kRegistrationLifetime / 1ms, time_, runtime.GetRandom());
  if (const Status status = co_await archive_.WriteObject(name, {})) {
    // After a failure they expire.
    (void)co_await archive_.DeleteObjects(std::exchange(names_, {name}));
  } else {
    LogWarning("retention may delete objects before they are read: {}", status.error());
  }
}

Task<> ReaderRegistration::RenewPeriodically() {
  while (true) {
    co_await archive_.runtime().Sleep(kRenewalInterval);
    co_await Renew();
  }
}

}  // namespace pinkv::archive
