#include "tools/cli/etcd_recovery.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "cluster/membership/shard_metadata.h"
#include "cluster/placement/metadata_rebuild.h"
#include "node/supervision/data_directory.h"
#include "node/supervision/saved_metadata.h"
#include "runtime/async/state_file.h"
#include "storage/store/copy_directory.h"
#include "storage/store/manifest.h"
#include "tools/cli/files.h"
#include "tools/cli/output.h"
#include "tools/salvage/salvage.h"

namespace pinkv {
namespace {

constexpr uint32_t kExportFormatVersion = 1;
constexpr uint32_t kNamedLossesFormatVersion = 1;
constexpr const char* kNamedLossesName = "named-losses";
constexpr const char* kExportSuffix = ".metadata";

// Only an intact manifest, or a directory with nothing but the identity, proves a copy incomplete.
Task<NodeExport::CopyState> ReadCopyState(Runtime& runtime, std::string path) {
  using State = NodeExport::CopyState;
  StateFile file(runtime, path, kManifestName, kManifestFormatVersion,
                 kSaltedManifestFormatVersion);
  const Result<std::optional<std::string>> content = co_await file.Read();
  if (!content) co_return State::kMayBeComplete;
  if (*content) {
    const Result<Manifest> manifest = Decode<Manifest>(**content);
    if (manifest && manifest->state == StoreState::kEmpty) co_return State::kUninitialized;
    if (manifest && manifest->state == StoreState::kSeeding) co_return State::kSeeding;
    co_return State::kMayBeComplete;
  }
  const auto entries = co_await runtime.file_system().ListDirectory(path);
  const bool is_new = entries && std::ranges::all_of(*entries, [](const DirectoryEntry& entry) {
                        return entry.name == "identity" || entry.name == "identity.tmp" ||
                               entry.name == "manifest.tmp";
                      });
  co_return is_new ? State::kUninitialized : State::kMayBeComplete;
}

// Only the readable end of a damaged log needs `cluster`, for its hash seed.
Task<Status> ExportLog(Runtime& runtime, std::string path,
                       const std::optional<ClusterRecord>& cluster, NodeExport::Copy& copy) {
  if (copy.state != NodeExport::CopyState::kMayBeComplete) co_return {};
  BackgroundScheduler scheduler;
  if (const Result<ClosedLog> log = co_await ReadClosedLog(runtime, scheduler, path)) {
    copy.end_epoch = log->end.epoch;
    CO_ASSIGN_OR_RETURN(copy.membership, FindLoggedMembership(log->properties));
    co_return {};
  }
  copy.is_log_damaged = true;
  if (!cluster) co_return {};
  const auto end = co_await FindReadableEnd(runtime, scheduler, path, cluster->hash_seed);
  if (end) copy.end_epoch = end->position.epoch;
  co_return {};
}

// Succeeds if `accepts_data_loss` is set and an earlier call without it has named all `losses`.
Task<Status> CheckLossesAreAccepted(Runtime& runtime, std::string input_directory,
                                    std::vector<RebuildLoss> losses, bool accepts_data_loss) {
  if (losses.empty()) co_return {};
  StateFile file(runtime, std::move(input_directory), kNamedLossesName, kNamedLossesFormatVersion);
  if (!accepts_data_loss) {
    const Status noted = co_await file.Write(Encode(losses));
    co_return MakeError(
        ErrorCode::kAborted, "{}{}", DescribeLosses(losses),
        noted ? "" : "\nthat flag requires a writable --input-dir: " + noted.error().message);
  }
  CO_ASSIGN_OR_RETURN(const auto bytes, co_await file.Read());
  if (bytes) {
    CO_ASSIGN_OR_RETURN(const auto named, Decode<std::vector<RebuildLoss>>(*bytes));
    std::erase_if(losses, [&](const auto& loss) { return std::ranges::count(named, loss) > 0; });
  }
  if (losses.empty()) co_return {};
  co_return MakeError(ErrorCode::kAborted,
                      "nothing was changed: no dry run has named the loss in shard {}. Run the "
                      "same command without --accept-data-loss first, and read what it would lose",
                      losses.front().shard);
}

}  // namespace

Task<Status> ExportNodeMetadata(Runtime& runtime, std::string node_name, std::string data_directory,
                                std::string output_directory) {
  CO_ASSIGN_OR_RETURN(const FileDescriptor lock, LockPath(data_directory, 1s));
  DataDirectory directory(runtime, data_directory, node_name);
  CO_ASSIGN_OR_RETURN(const DataDirectoryContents contents, co_await directory.Open());
  SavedMetadata saved_metadata(runtime, data_directory);
  NodeExport node{.name = node_name};
  CO_ASSIGN_OR_RETURN(node.records, co_await saved_metadata.Load());
  ClusterView view;
  view.ApplyChanges(node.records);
  std::vector<ShardId>& retained_shards = node.retained_shards.emplace();
  for (const CopyDirectory& copy : contents.retained_copies) {
    // A crash during its creation leaves a copy without an identity, which is marked as damaged.
    const NodeExport::CopyState state = co_await ReadCopyState(runtime, copy.GetPath());
    if (state != NodeExport::CopyState::kUninitialized) retained_shards.push_back(copy.shard);
  }
  for (const auto& [shard, copy] : contents.copies) {
    node.copies.push_back({shard, copy.id, copy.client_port, copy.peer_port()});
    node.copies.back().state = co_await ReadCopyState(runtime, directory.GetCopyPath(copy));
    CO_RETURN_IF_ERROR(
        co_await ExportLog(runtime, directory.GetCopyPath(copy), view.cluster, node.copies.back()));
  }
  CO_RETURN_IF_ERROR(co_await runtime.file_system().CreateDirectories(output_directory));
  StateFile file(runtime, output_directory, node_name + kExportSuffix, kExportFormatVersion);
  CO_RETURN_IF_ERROR(co_await file.Write(Encode(node)));
  PrintText(stdout, "Exported {} records and the identities of {} copies.\n", node.records.size(),
            node.copies.size());
  co_return {};
}

Task<Status> RecoverEtcd(Runtime& runtime, MetadataStore& etcd, std::string input_directory,
                         std::vector<std::string> missing_nodes, bool accepts_data_loss) {
  std::vector<NodeExport> exports;
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await runtime.file_system().ListDirectory(input_directory));
  for (const DirectoryEntry& entry : entries) {
    if (!entry.name.ends_with(kExportSuffix)) continue;
    StateFile file(runtime, input_directory, entry.name, kExportFormatVersion);
    CO_ASSIGN_OR_RETURN(const auto bytes, co_await file.Read());
    CO_ASSIGN_OR_RETURN(NodeExport node, Decode<NodeExport>(bytes.value_or("")));
    exports.push_back(std::move(node));
  }
  CO_ASSIGN_OR_RETURN(auto losses, ListRebuildLosses(exports, missing_nodes));
  CO_RETURN_IF_ERROR(co_await CheckLossesAreAccepted(runtime, input_directory, std::move(losses),
                                                     accepts_data_loss));
  CO_ASSIGN_OR_RETURN(const auto writes,
                      RebuildMetadata(exports, missing_nodes, accepts_data_loss,
                                      runtime.GetRandom() | 1, runtime.GetUnixTime()));
  CO_ASSIGN_OR_RETURN(const auto existing, co_await etcd.List(std::string(kMetadataPrefix)));
  if (!existing.entries.empty()) {
    co_return MakeError(
        ErrorCode::kAlreadyExists,
        "etcd has {0} keys under {1}; if they are outdated, run `etcdctl del --prefix {1}` first",
        existing.entries.size(), kMetadataPrefix);
  }
  MetadataTransaction transaction;
  for (const MetadataTransaction::Write& write : writes) {
    transaction.conditions.push_back({write.key, 0});
    transaction.writes.push_back(write);
    if (transaction.writes.size() == MetadataTransaction::kMaxOperations ||
        &write == &writes.back()) {
      CO_RETURN_IF_ERROR(co_await etcd.Commit(std::exchange(transaction, {})));
    }
  }
  PrintText(stdout, "Wrote {} records from the exports of {} nodes. Start all of those nodes.\n",
            writes.size(), exports.size());
  co_return {};
}

}  // namespace pinkv
