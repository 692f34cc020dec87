#include "node/copy_supervisor.h"

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "node/copy_runner.h"
#include "node/listen_retry.h"
#include "node/memory_budget.h"
#include "replication/seal_rule.h"
#include "retention/file_removal.h"

namespace pinkv {
namespace {

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 10s;
// A new copy follows a closed one of its shard within this time.
constexpr Duration kPlacementCheckInterval = 250ms;

}  // namespace

CopySupervisor::CopySupervisor(NodeLoop& loop, DataDirectory& directory, ClusterRecord cluster,
                               const DataDirectoryContents& contents)
    : loop_(loop), directory_(directory), cluster_(std::move(cluster)), scope_(loop.runtime) {
  for (const auto& [shard, identity] : contents.copies) StartCopy(identity, /*is_saved=*/true);
  for (const CopyIdentity& copy : contents.damaged_copies) scope_.Spawn(DeleteDamagedCopy(copy));
  for (const std::string& path : contents.removed_paths) scope_.Spawn(DeleteDirectory(path));
}

Task<Error> CopySupervisor::Run() {
  while (!fatal_error_) {
    const ClusterView& view = *loop_.cluster.view();
    const std::string& node = loop_.node.options.name;
    for (const auto& [shard, placement] : view.placements) {
      if (copies_.contains(shard) || !view.shards.contains(shard)) continue;
      if (placement.record.HasNode(node) || IsCurrentVoterOn(view.shards.at(shard).record, node)) {
        StartCopy({.shard = shard, .id = {loop_.runtime.GetRandom() | 1}}, /*is_saved=*/false);
      }
    }
    co_await loop_.cluster.changed().WaitFor(kPlacementCheckInterval);
  }
  co_return *fatal_error_;
}

void CopySupervisor::StartCopy(CopyIdentity identity, bool is_saved) {
  const HostedCopy copy{identity, SelectLoop(), is_saved};
  loop_.closed_copy_details[identity.shard] = "recovering its data from disk";
  if (is_saved) loop_.node.lease_budget.ExpectCopy(directory_.GetCopyPath(identity));
  scope_.Spawn(SuperviseCopy(copies_[identity.shard] = copy));
}

// Among equally loaded loops, the control loop is selected last.
size_t CopySupervisor::SelectLoop() const {
  std::vector<size_t> copy_counts(loop_.node.loops.size());
  for (const auto& [shard, copy] : copies_) ++copy_counts[copy.loop_index];
  return copy_counts.rend() - std::min_element(copy_counts.rbegin(), copy_counts.rend()) - 1;
}

// An error other than a port in use is not specific to the port, and RunCopy reports it.
Result<uint16_t> CopySupervisor::SelectClientPort() {
  const uint32_t first_port = loop_.node.options.port + kCopyPortOffset;
  for (uint32_t port = first_port; port < std::numeric_limits<uint16_t>::max(); port += 2) {
    const bool is_assigned = std::ranges::any_of(
        copies_, [&](const auto& entry) { return entry.second.identity.client_port == port; });
    if (!is_assigned && !IsPortInUse(loop_.ListenOnPort(port)) &&
        !IsPortInUse(loop_.ListenOnPort(port + 1))) {
      return port;
    }
  }
  return MakeError(ErrorCode::kLimitExceeded, "no pair of ports from {} upward is free",
                   first_port);
}

Task<> CopySupervisor::SuperviseCopy(HostedCopy& copy) {
  const ShardId shard = copy.identity.shard;
  const std::string path = directory_.GetCopyPath(copy.identity);
  std::string& detail = loop_.closed_copy_details[shard];
  Duration delay = kMinRetryDelay;
  while (true) {
    const MonotonicTime start_time = loop_.runtime.Now();
    const Status status = co_await RunCopyOnce(copy);
    if (status) {
      LogInfo("shard {}: deleting the removed copy {}", shard, path);
      detail = "removed from the shard";
      loop_.runtime.ReachProbe("node.copy_removed");
      co_await DeleteDirectory(path);
      break;
    }
    LogError("shard {}: copy {} stopped: {}", shard, path, status.error());
    detail = fmt::format("reopening after an error: {}", status.error());
    if (status.error().code == ErrorCode::kUnsupportedVersion) {
      fatal_error_ = status.error();
      co_return;
    }
    if (status.error().code == ErrorCode::kCorruption) {
      loop_.runtime.ReachProbe("node.copy_damaged");
      co_await RetryUntilSuccess("rename " + path,
                                 [&] { return directory_.MarkDamaged(copy.identity); });
      scope_.Spawn(DeleteDamagedCopy(copy.identity));
      break;
    }
    if (loop_.runtime.Now() - start_time > kMaxRetryDelay) delay = kMinRetryDelay;
    co_await loop_.runtime.Sleep(std::exchange(delay, std::min(2 * delay, kMaxRetryDelay)));
    loop_.runtime.ReachProbe("node.copy_reopened");
  }
  loop_.node.lease_budget.ForgetCopy(path);
  loop_.closed_copy_details.erase(shard);
  copies_.erase(shard);
}

Task<Status> CopySupervisor::AssignPorts(HostedCopy& copy) {
  for (const uint16_t port : {copy.identity.client_port, copy.identity.peer_port()}) {
    if (copy.is_saved &&
        IsPortInUse(co_await ListenWithRetry(loop_.runtime, loop_.GetBindEndpoint(port)))) {
      LogWarning("shard {}: port {} is in use, so the copy takes other ports", copy.identity.shard,
                 port);
      copy.is_saved = false;
    }
  }
  if (copy.is_saved) co_return {};
  copy.identity.client_port = 0;
  CO_ASSIGN_OR_RETURN(copy.identity.client_port, SelectClientPort());
  CO_RETURN_IF_ERROR(co_await directory_.SaveCopy(copy.identity));
  copy.is_saved = true;
  loop_.runtime.ReachProbe("node.copy_saved");
  co_return {};
}

Task<Status> CopySupervisor::RunCopyOnce(HostedCopy& copy) {
  CO_RETURN_IF_ERROR(co_await AssignPorts(copy));
  const NodeOptions& node = loop_.node.options;
  const CopyOptions options{
      .identity = copy.identity,
      .cluster_id = cluster_.cluster_id,
      .store = {.directory = directory_.GetCopyPath(copy.identity),
                .hash_seed = cluster_.hash_seed,
                .segment_size_bytes = node.segment_size_bytes,
                .checkpoint_interval = node.checkpoint_interval,
                .memory_budget_bytes =
                    ComputeMemoryShare(node.memory_bytes, 0, copies_.size()).share_bytes,
                .group_commit = node.group_commit,
                .conditions = loop_.node.conditions.GetCopyScope(copy.identity.shard)}};
  co_return co_await loop_.CallOnLoop<Status>(
      copy.loop_index, [options](NodeLoop& loop) { return RunCopy(loop, options); });
}

// While the configuration names the copy, its files may be the last ones that hold some write.
Task<> CopySupervisor::DeleteDamagedCopy(CopyIdentity copy) {
  const auto is_obsolete = [&](const Versioned<ShardRecord>& shard) {
    return shard.record.FindMember(copy.id) == nullptr;
  };
  while (true) {
    const auto view = loop_.cluster.view();
    if (view->IsShardRemoved(copy.shard)) break;
    if (view->shards.contains(copy.shard) && is_obsolete(view->shards.at(copy.shard))) {
      const auto current = co_await FetchRecord<ShardRecord>(*loop_.metadata, copy.shard);
      if (current && is_obsolete(*current)) break;
    }
    if (view == loop_.cluster.view()) co_await loop_.cluster.changed().WaitFor(kMaxRetryDelay);
  }
  LogInfo("shard {}: deleting {}", copy.shard, directory_.GetDamagedCopyPath(copy));
  co_await DeleteDirectory(directory_.GetDamagedCopyPath(copy));
}

Task<> CopySupervisor::DeleteDirectory(std::string path) {
  co_await RetryUntilSuccess("delete " + path, [&] {
    return RemoveCopyDirectory(loop_.runtime, loop_.node.scheduler, path);
  });
}

Task<> CopySupervisor::RetryUntilSuccess(std::string description,
                                         std::function<Task<Status>()> attempt) {
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Status status = co_await attempt();
    if (status) co_return;
    LogError("cannot {}: {}", description, status.error());
    co_await loop_.runtime.Sleep(delay);
  }
}

}  // namespace pinkv
