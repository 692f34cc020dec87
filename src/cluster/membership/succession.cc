#include "cluster/membership/succession.h"

#include <algorithm>
#include <filesystem>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "cluster/membership/unreserved_election.h"
#include "storage/store/copy_directory.h"

namespace pinkv {
namespace {

// A primary that has a quorum removes the predecessor much sooner.
constexpr Duration kSuccessionDelay = 1s;
constexpr Duration kReadRetryDelay = 10s;

struct PredecessorLog {
  LoggedMembership membership;  // The newest.
  LogPosition end;
};

// The log of each of `predecessors` that has a membership record. Fails with kNotFound if the node
// has lost one of those copies.
Task<Result<std::vector<PredecessorLog>>> ReadPredecessorLogs(CopyContext& context,
                                                              std::vector<CopyId> predecessors) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<CopyDirectory> directories,
      co_await ListRetainedCopies(
          context.runtime, std::filesystem::path(context.directory).parent_path(), context.shard));
  std::vector<PredecessorLog> logs;
  for (const CopyId predecessor : predecessors) {
    const auto directory = std::ranges::find(directories, predecessor, &CopyDirectory::id);
    if (directory == directories.end()) {
      co_return MakeError(ErrorCode::kNotFound, "copy {:016x} is gone", predecessor);
    }
    CO_ASSIGN_OR_RETURN(const ClosedLog log,
                        co_await ReadClosedLog(context.runtime, context.store.context().scheduler,
                                               directory->GetPath()));
    CO_ASSIGN_OR_RETURN(auto membership, FindLoggedMembership(log.properties));
    if (membership) logs.push_back({std::move(*membership), log.end});
  }
  co_return logs;
}

// As the record of an epoch that etcd does not have yet. Every seal covers that, as long as
// its primary has a disk.
bool ChangesOnlyPrimary(const ShardRecord& record, const LoggedMembership& membership) {
  const Member* primary = record.FindMember(membership.primary);
  return primary != nullptr && !IsSuperseded(record, *primary) &&
         AllowsUnreservedElections(record) && CheckVotersAreCurrent(record, membership) &&
         !FindRollbackEvidence(record, membership);
}

// Then this copy tells a candidate what its predecessor would after catching up.
bool HasCaughtUpWith(const Store& store, const ShardRecord& record, const PredecessorLog& log) {
  const EpochHistory history = TruncateHistory(store.log().history(), log.end.address);
  return store.state() == StoreState::kComplete &&
         store.log().durable_address() >= log.end.address && !history.starts.empty() &&
         history.starts.back().epoch == log.end.epoch &&
         !FindRollbackEvidence(record, log.membership);
}

}  // namespace

Task<> SucceedClosedCopies(CopyContext& context, ShardMetadata& metadata) {
  const auto list_predecessors = [&] {
    return ListPredecessors(metadata.record(), context.self.copy);
  };
  while (!list_predecessors().empty()) {
    co_await context.runtime.Sleep(kSuccessionDelay);
    const std::vector<CopyId> predecessors = list_predecessors();
    if (predecessors.empty() || !metadata.IsMembershipLogged()) continue;
    const auto logs = co_await ReadPredecessorLogs(context, predecessors);
    if (!logs) {
      LogInfo("{}: does not count in place of the previous copy: {}", context.GetName(),
              logs.error());
      if (logs.error().code == ErrorCode::kNotFound) co_return;
      co_await context.runtime.Sleep(kReadRetryDelay);
      continue;
    }
    if (!co_await metadata.Refresh() || list_predecessors() != predecessors) continue;
    auto [record, revision] = metadata.versioned_record();
    if (!std::ranges::all_of(*logs, [&](const PredecessorLog& log) {
          return IsObsolete(record, log.membership) || ChangesOnlyPrimary(record, log.membership) ||
                 HasCaughtUpWith(context.store, record, log);
        })) {
      co_await context.runtime.Sleep(kReadRetryDelay);
      continue;
    }
    for (const CopyId predecessor : predecessors) {
      record.successions.push_back({context.self.copy, predecessor});
    }
    if (co_await metadata.Swap(std::move(record), revision)) {
      context.runtime.ReachProbe("membership.succeeded");
    }
  }
}

}  // namespace pinkv
