#include "node/supervision/retained_copies.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/logging.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/metadata/json.h"
#include "node/admin/admin_client.h"
#include "storage/files/file_removal.h"
#include "storage/log/log_marker.h"

namespace pinkv {
namespace {

constexpr Duration kMinPollInterval = 50ms;
constexpr Duration kMaxPollInterval = 5s;
constexpr Duration kCallTimeout = 2s;
// Every move retains a copy, which is abnormal only if it is blocked or takes very long.
constexpr Duration kBlockedWarningDelay = 5s;
constexpr Duration kVerifyingWarningDelay = 6h;
constexpr size_t kMinVerifiedVoterCount = 2;

// If only the log is deleted, `pinkv recover-shard` still needs the manifest.
bool HasData(const std::vector<DirectoryEntry>& files) {
  return std::ranges::any_of(files, [](const DirectoryEntry& file) {
    return file.name.ends_with(".log") || file.name.ends_with(".values") ||
           file.name.ends_with(".range") || IsLogMarker(file.name);
  });
}

// Fails if a copy whose checkpoint is of `epoch` predates an accepted data loss of `shard`.
Status CheckNotAbandoned(const ClusterView& view, ShardId shard, Epoch epoch) {
  Epoch recovery_epoch;
  if (const auto entry = view.shards.find(shard); entry != view.shards.end()) {
    recovery_epoch = entry->second.record.recovery_epoch;
  } else if (view.cluster) {
    if (view.IsShardRemoved(shard) &&
        std::ranges::count(view.cluster->removed_shards, shard) == 0) {
      return MakeError(ErrorCode::kConflict,
                       "recover-etcd abandoned shard {}, which its exports lacked; salvage the "
                       "copy if its writes are needed, and then delete it",
                       shard);
    }
    for (const RemovedRecovery& recovery : view.cluster->removed_recoveries) {
      if (recovery.shard == shard) recovery_epoch = recovery.epoch;
    }
  }
  if (epoch >= recovery_epoch) return {};
  return MakeError(ErrorCode::kConflict,
                   "it may hold writes that recover-etcd or recover-shard abandoned in epoch {}; "
                   "salvage it if they are needed, and then delete it",
                   recovery_epoch);
}

Task<Result<bool>> PollVoter(NodeLoop& loop, Member voter, uint64_t request_id) {
  CO_ASSIGN_OR_RETURN(
      const std::string reply,
      co_await CallAdminCommand(
          loop.runtime, voter.GetClientEndpoint(),
          {"poll-verification", fmt::format("{:016x}", voter.copy), std::to_string(request_id)},
          kCallTimeout, loop.GetNodeCredentials()));
  co_return ParseJson<bool>(reply);
}

}  // namespace

RetainedCopies::RetainedCopies(NodeLoop& loop, std::string_view hash_seed)
    : loop_(loop), hasher_(hash_seed), scope_(loop.runtime) {}

void RetainedCopies::Add(CopyDirectory directory, ReusePolicy reuse_policy) {
  const CopyId id = directory.id;
  loop_.retained_log_ends.InvalidateEnd(directory.GetPath());
  entries_[id] = std::make_shared<Entry>(
      Entry{std::move(directory), reuse_policy, loop_.runtime.GetRandom(), {}});
  scope_.Spawn(DeleteWhenRedundant(entries_[id]));
}

void RetainedCopies::FinishDeletion(std::string path) {
  scope_.Spawn(DeleteDirectory(std::move(path)));
}

const CopyDirectory* RetainedCopies::Find(CopyId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second->directory;
}

std::optional<CopyId> RetainedCopies::FindReusable(ShardId shard) const {
  for (const auto& [id, entry] : entries_) {
    if (entry->directory.shard == shard && entry->directory.kind == CopyDirectoryKind::kRetained &&
        entry->reuse_policy == ReusePolicy::kAllowed) {
      return id;
    }
  }
  return std::nullopt;
}

bool RetainedCopies::IsReplacementPending(ShardId shard) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second->directory.shard == shard &&
           entry.second->reuse_policy == ReusePolicy::kIfDeletionIsBlocked;
  });
}

CopyDirectory RetainedCopies::Take(CopyId id) { return entries_.extract(id).mapped()->directory; }

Task<> RetainedCopies::DeleteWhenRedundant(std::shared_ptr<Entry> entry) {
  const CopyDirectory& directory = entry->directory;
  const std::string path = directory.GetPath();
  const bool is_damaged = directory.kind == CopyDirectoryKind::kDamaged;
  Condition condition(loop_.node.conditions.GetCopyScope(directory.shard),
                      is_damaged ? "copy_damaged" : "copy_retained", Severity::kWarning);
  const MonotonicTime start_time = loop_.runtime.Now();
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    const Result<bool> is_redundant = co_await IsRedundant(*entry);
    if (Find(directory.id) != &directory) co_return condition.Clear();
    if (is_redundant.value_or(false)) break;
    // A voter may have failed, and then the shard needs this copy: a new one would not fit.
    if (!is_redundant && entry->reuse_policy == ReusePolicy::kIfDeletionIsBlocked) {
      LogWarning("shard {}: the full sync is postponed, because {} cannot be deleted: {}",
                 directory.shard, path, is_redundant.error());
      entry->reuse_policy = ReusePolicy::kAllowed;
    }
    if (is_damaged || loop_.runtime.Now() - start_time >=
                          (is_redundant ? kVerifyingWarningDelay : kBlockedWarningDelay)) {
      condition.Raise(fmt::format(
          "{} is kept: {}", path,
          is_redundant ? "the voters are verifying their files" : is_redundant.error().message));
    } else {
      condition.Clear();
    }
    co_await loop_.runtime.Sleep(interval);
  }
  entries_.erase(directory.id);
  condition.Clear();
  LogInfo("shard {}: deleting {}", directory.shard, path);
  loop_.runtime.ReachProbe("node.deleting_copy");
  co_await DeleteDirectory(path);
}

Task<Result<bool>> RetainedCopies::IsRedundant(Entry& entry) {
  const std::string path = entry.directory.GetPath();
  const auto files = co_await loop_.runtime.file_system().ListDirectory(path);
  // The operator has moved or deleted it.
  if (!files && files.error().code == ErrorCode::kNotFound) co_return true;
  CO_RETURN_IF_ERROR(files);
  if (!HasData(*files)) co_return true;
  if (!entry.manifest) {
    auto manifest = co_await ReadCopyManifest(loop_.runtime, path, hasher_);
    if (manifest) entry.manifest = std::move(*manifest);
  }
  if (entry.manifest && !entry.manifest->error &&
      entry.manifest->manifest.state == StoreState::kEmpty) {
    co_return true;
  }

  const auto view = loop_.cluster.view();
  const Epoch epoch = entry.manifest ? entry.manifest->metadata.cut.position.epoch : Epoch{};
  CO_RETURN_IF_ERROR(CheckNotAbandoned(*view, entry.directory.shard, epoch));
  std::set<ShardId> shards;
  if (!view->IsShardRemoved(entry.directory.shard)) shards.insert(entry.directory.shard);
  if (entry.manifest) {
    for (const SlotId slot : entry.manifest->metadata.owned_slots.ToVector()) {
      if (const auto owner = view->FindSlotOwner(slot)) shards.insert(*owner);
    }
  }
  // Closing a copy lowers the reserve, which may clear the `disk-full` mark that caused it.
  bool needs_space = entry.reuse_policy == ReusePolicy::kIfDeletionIsBlocked;
  if (!needs_space) needs_space = co_await IsSpaceNeeded();
  bool is_redundant = true;
  for (const ShardId shard : shards) {
    CO_ASSIGN_OR_RETURN(const bool is_verified,
                        co_await HasVerifiedVoters(entry, shard, needs_space));
    is_redundant &= is_verified;
  }
  // A recovery may have run while the voters were polled.
  CO_RETURN_IF_ERROR(CheckNotAbandoned(*loop_.cluster.view(), entry.directory.shard, epoch));
  co_return is_redundant;
}

Task<Result<bool>> RetainedCopies::HasVerifiedVoters(const Entry& entry, ShardId shard,
                                                     bool needs_space) {
  const auto view = loop_.cluster.view();
  if (!view->shards.contains(shard) || !view->placements.contains(shard)) {
    co_return MakeError(ErrorCode::kNotFound, "etcd has no records of shard {}", shard);
  }
  const auto& [record, revision] = view->shards.at(shard);
  const size_t required_count = needs_space
                                    ? kMinVerifiedVoterCount
                                    : std::clamp(view->placements.at(shard).record.nodes.size(),
                                                 kMinVerifiedVoterCount, kCopiesPerShard);
  std::vector<Member> voters;
  std::ranges::copy_if(record.members, std::back_inserter(voters), [&](const Member& member) {
    return member.is_voter && member.copy != entry.directory.id && !IsSuperseded(record, member);
  });
  if (voters.size() < required_count) {
    co_return MakeError(ErrorCode::kUnavailable, "shard {} has {} of {} voters without it", shard,
                        voters.size(), required_count);
  }

  size_t verified_count = 0;
  Result<bool> blocking_error = false;
  const auto poll_voter = [&](size_t index) -> Task<Status> {
    const Result<bool> is_verified = co_await PollVoter(loop_, voters[index], entry.request_id);
    verified_count += is_verified.value_or(false);
    if (!is_verified) {
      blocking_error =
          MakeError(is_verified.error().code, "the copy of shard {} on {} is unverified: {}", shard,
                    voters[index].node, is_verified.error());
    }
    co_return {};
  };
  (void)co_await RunConcurrently(loop_.runtime, voters.size(), voters.size(), poll_voter);
  if (verified_count < required_count) co_return blocking_error;
  // The view may be stale.
  CO_ASSIGN_OR_RETURN(const auto current,
                      co_await FetchRecord<ShardRecord>(*loop_.metadata, shard));
  co_return current.revision == revision;
}

// Waiting for a third voter would never end if this node's own sync lacks the space for it.
Task<bool> RetainedCopies::IsSpaceNeeded() {
  const NodeOptions& node = loop_.node.options;
  const Result<DiskSpace> space = co_await loop_.node.disk_space.Measure(loop_.runtime);
  const ClusterView& view = *loop_.cluster.view();
  uint64_t incoming_bytes = 0;
  for (const auto& [id, operation] : view.operations) {
    const OperationRecord& sync = operation.record;
    if (sync.type == OperationType::kSync && !sync.IsFinished() && sync.target_node == node.name) {
      incoming_bytes += sync.bytes_total - std::min(sync.bytes_done, sync.bytes_total);
    }
  }
  // The eighth covers the files' directories and padding.
  co_return view.HasNodeFlag(node.name, &NodeRecord::is_disk_full) ||
      (space && space->free_bytes < incoming_bytes + incoming_bytes / 8 +
                                        kReservedSegmentCount * node.segment_size_bytes);
}

Task<> RetainedCopies::DeleteDirectory(std::string path) {
  while (true) {
    const Status status = co_await RemoveCopyDirectory(loop_.runtime, loop_.node.scheduler, path);
    if (status) co_return;
    LogError("cannot delete {}: {}", path, status.error());
    co_await loop_.runtime.Sleep(kMaxPollInterval);
  }
}

}  // namespace pinkv
