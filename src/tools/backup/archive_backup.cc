#include "tools/backup/archive_backup.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/logging.h"
#include "streaming/archive/retention.h"
#include "streaming/archiver/messages.h"
#include "tools/backup/backup_generations.h"

namespace pinkv {
namespace {

using archive::BackupHeader;

constexpr Duration kSilenceTimeout = 10s;
// Each node limits its own uploads.
constexpr size_t kConcurrentShardCount = 512;

// A backup's body has its live size, if that is known.
Task<Result<BackupGeneration>> LoadGeneration(archive::Archive& source, uint64_t sequence,
                                              const BackupHeader& backup) {
  BackupGeneration generation{static_cast<uint32_t>(sequence), backup.time, backup.size_bytes};
  const std::string name = archive::GetBackupName(sequence);
  CO_ASSIGN_OR_RETURN(const auto object, co_await source.ReadObject(name));
  if (!object.body.empty()) {
    CO_ASSIGN_OR_RETURN(generation.live_size,
                        source.DecodeSection<LiveDataSize>(name, object.body));
  }
  co_return generation;
}

// The catalog includes the new backup, which is the last.
Task<Status> PruneEarlierBackups(archive::Archive& target, const archive::Catalog& catalog,
                                 uint32_t generation_count) {
  const auto& backups = catalog.backups;
  const bool has_lost_slots = !backups.rbegin()->second.lost_slots.empty();
  std::set<uint64_t> kept_sequences;
  std::vector<BackupGeneration> generations;
  for (auto entry = backups.begin(); entry != backups.end(); ++entry) {
    const auto& [sequence, backup] = *entry;
    CO_ASSIGN_OR_RETURN(generations.emplace_back(),
                        co_await LoadGeneration(target, sequence, backup));
    const auto next = std::next(entry);
    if (next == backups.end() || has_lost_slots ||
        backup.recovery_epochs != next->second.recovery_epochs) {
      kept_sequences.insert(sequence);
    }
  }
  const BackupGeneration newest = generations.back();
  generations.pop_back();
  for (const uint32_t number : SelectKeptGenerations(generations, generation_count, newest)) {
    kept_sequences.insert(number);
  }
  co_return co_await archive::PruneBackups(target, catalog, std::move(kept_sequences));
}

class ArchiveBackup {
 public:
  ArchiveBackup(const ClusterAccess& cluster, archive::Archive& target, BackupProgress& progress)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        target_(target),
        progress_(progress),
        peers_(runtime_, /*listener=*/nullptr, target.root().cluster_id, CopyId{},
               cluster.security) {}

  Task<Status> Run(uint32_t generation_count) {
    backup_.time = runtime_.GetUnixTime();
    const std::string directory(archive::kBackupsDirectory);
    CO_ASSIGN_OR_RETURN(const auto sequences, co_await target_.ListNumbers(directory));
    const uint64_t sequence = sequences.empty() ? 1 : sequences.back() + 1;
    CO_ASSIGN_OR_RETURN(catalog_, co_await archive::LoadCatalog(target_));
    CO_RETURN_IF_ERROR(co_await ProcessShardsIndependently(
        cluster_, SlotSet::All(), kConcurrentShardCount,
        std::bind_front(&ArchiveBackup::UploadPart, this), [this] { return advance_count_; }));
    progress_.lost_slots = backup_.lost_slots;
    CO_ASSIGN_OR_RETURN(backup_.recovery_epochs, co_await FetchRecoveryEpochsWithRetry(cluster_));
    // Loaded before this backup exists, so it has no snapshot of the next one.
    CO_ASSIGN_OR_RETURN(catalog_, co_await archive::LoadCatalog(target_));
    CO_RETURN_IF_ERROR(co_await archive::AppendToSeries(
        target_, directory, sequence, Encode(backup_), live_size_ ? Encode(*live_size_) : ""));

    catalog_.backups[sequence] = backup_;
    const Status pruned = co_await PruneEarlierBackups(target_, catalog_, generation_count);
    if (!pruned) LogWarning("cannot delete the earlier backups: {}", pruned.error());
    co_return {};
  }

 private:
  struct ShardProgress {
    CopyId preferred_source;
    size_t attempt_count = 0;
    archive::SnapshotProgress reported;
    uint64_t max_bytes_done = 0;
  };

  CopyId FindPreviousSource(ShardId shard) const {
    const auto entry = catalog_.shards.find(shard);
    if (entry == catalog_.shards.end() || entry->second.snapshots.empty()) return {};
    return entry->second.snapshots.rbegin()->second.source;
  }

  // The previous source has the files that need no upload. Another one is on the least busy host.
  CopyId ChoosePreferredSource(const ClusterLayout::Shard& shard) {
    CopyId& preferred = shards_[shard.id].preferred_source;
    if (preferred == CopyId{}) preferred = FindPreviousSource(shard.id);
    if (std::ranges::count(shard.voters, preferred, &PeerAddress::copy) == 0) {
      const auto count_uploads = [&](const PeerAddress& voter) {
        return upload_counts_[voter.endpoint.host];
      };
      // Among equals, the primary comes last.
      preferred = std::ranges::min(shard.voters | std::views::reverse, {}, count_uploads).copy;
    }
    return preferred;
  }

  Task<Result<SlotSet>> UploadPart(ClusterLayout::Shard shard, SlotSet slots) {
    CO_ASSIGN_OR_RETURN(const LogAddress minimum_cut, co_await FetchBackupCut(peers_, shard));
    ShardProgress& state = shards_[shard.id];
    const PeerAddress source =
        SelectBackupSource(shard, ChoosePreferredSource(shard), state.attempt_count++);
    ++upload_counts_[source.endpoint.host];
    const absl::Cleanup end_upload = [&] { --upload_counts_[source.endpoint.host]; };
    CO_ASSIGN_OR_RETURN(const auto connection,
                        co_await WithTimeout(runtime_, kSilenceTimeout,
                                             peers_.Connect(source, PeerService::kArchive)));
    connection->Send(archive::ArchiveRequest(
        archive::SnapshotRequest{target_.location(), target_.root().archive_id, minimum_cut}));
    state.reported.bytes_uploaded = 0;
    do {
      CO_ASSIGN_OR_RETURN(auto reported,
                          co_await WithTimeout(runtime_, kSilenceTimeout,
                                               connection->Receive<archive::SnapshotProgress>()));
      RecordProgress(state, std::move(reported));
    } while (!state.reported.snapshot);
    --state.attempt_count;

    // The snapshot, not the routing map, says which slots the shard owned at its cut.
    const auto& [sequence, header] = *state.reported.snapshot;
    slots = slots & header.slots;
    if (slots.empty()) co_return slots;
    const std::optional<LiveDataSize> live_size = co_await FetchLiveSize(peers_, source, slots);
    AddLiveSize(live_size_, live_size);
    if (std::ranges::count(backup_.parts, shard.id, &archive::BackupPartReference::shard) == 0) {
      backup_.size_bytes += header.size_bytes;
    }
    backup_.parts.push_back({shard.id, sequence, slots});
    backup_.lost_slots = backup_.lost_slots | (header.lost_slots & slots);
    co_return slots;
  }

  // An attempt that fails has advanced if it got further than any before it.
  void RecordProgress(ShardProgress& state, archive::SnapshotProgress reported) {
    progress_.bytes_done += reported.bytes_done - state.reported.bytes_done;
    progress_.bytes_total += reported.bytes_total - state.reported.bytes_total;
    progress_.bytes_received += reported.bytes_uploaded - state.reported.bytes_uploaded;
    if (reported.bytes_done > state.max_bytes_done) {
      state.max_bytes_done = reported.bytes_done;
      ++advance_count_;
    }
    state.reported = std::move(reported);
  }

  const ClusterAccess& cluster_;
  Runtime& runtime_;
  archive::Archive& target_;
  BackupProgress& progress_;
  PeerNetwork peers_;
  archive::Catalog catalog_;
  BackupHeader backup_;
  std::optional<LiveDataSize> live_size_ = LiveDataSize{};
  std::map<ShardId, ShardProgress> shards_;
  std::map<std::string, size_t> upload_counts_;  // The running ones, by host.
  uint64_t advance_count_ = 0;
};

}  // namespace

Task<Status> CreateArchiveBackup(const ClusterAccess& cluster, archive::Archive& target,
                                 BackupProgress& progress, uint32_t generation_count) {
  ArchiveBackup backup(cluster, target, progress);
  co_return co_await backup.Run(generation_count);
}

}  // namespace pinkv
