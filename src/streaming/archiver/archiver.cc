#include "streaming/archiver/archiver.h"
#include "storage/store/live_data.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/logging.h"
#include "cluster/migration/source_shard.h"
#include "storage/files/file_removal.h"
#include "streaming/archive/restore_files.h"

namespace pinkv::archive {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kProgressInterval = 200ms;
// Of the node's memory, for the buffers and caches of one replay.
constexpr uint64_t kScratchMemoryDivisor = 32;
constexpr uint64_t kMaxScratchCacheBytes = 256 * kMiB;

// A peer would receive these codes as kUnavailable, and retry in vain.
template <typename T>
Result<T> MarkAccessErrorPermanent(Result<T> result, std::string_view node) {
  if (result) return result;
  const ErrorCode code = result.error().code;
  const bool is_denied =
      code == ErrorCode::kUnauthenticated || code == ErrorCode::kPermissionDenied;
  return MakeError(is_denied ? ErrorCode::kInvalidArgument : code, "on {}: {}", node,
                   result.error());
}

Task<> RemoveScratchDirectory(Runtime& runtime, BackgroundScheduler& scheduler, std::string path) {
  if (const Status status = co_await RemoveCopyDirectory(runtime, scheduler, path); !status) {
    LogWarning("cannot remove {} before the next start: {}", path, status.error());
  }
}

// Returns only an error.
Task<Result<SnapshotProgress>> SendProgress(Runtime& runtime, PeerConnection& connection,
                                            const TransferProgress& progress) {
  while (true) {
    connection.Send(
        SnapshotProgress{progress.bytes_done, progress.bytes_total, progress.bytes_received});
    CO_RETURN_IF_ERROR(co_await connection.WaitForOutput(0));
    co_await runtime.Sleep(kProgressInterval);
  }
}

}  // namespace

Archiver::Archiver(CopyContext& context, Replicator& replicator, ArchiverEnvironment environment)
    : context_(context),
      replicator_(replicator),
      environment_(std::move(environment)),
      scope_(context.runtime) {
  scope_.Spawn(RetainLogForCursors(context.store));
  scope_.Spawn(UpdateRolesOn(context.store.state_changed()));
  scope_.Spawn(UpdateRolesOn(context.cluster.changed()));
  scope_.Spawn(UpdateRolesOn(replicator.role_changed()));
  scope_.Spawn(
      context.peers.Serve(PeerService::kArchive, std::bind_front(&Archiver::AnswerRequests, this)));
}

Task<> Archiver::UpdateRolesOn(Notifier& changed) {
  while (true) {
    UpdateRoles();
    co_await changed.Wait();
  }
}

// It needs nothing from etcd but the last view, so a node that is cut off from etcd goes on.
void Archiver::UpdateRoles() {
  const std::optional<ClusterRecord>& cluster = context_.cluster.view()->cluster;
  Store& store = context_.store;
  const std::optional<CursorState> cursor = FindCursorState(store);
  store.context().is_log_annotated =
      cursor || (cluster && cluster->archive && cluster->archive->is_running);
  if (!cluster || !cluster->archive) return;
  const ArchiveSettings& settings = *cluster->archive;
  const bool is_usable = store.state() == StoreState::kComplete && !store.failure();

  const bool uploads = is_usable && settings.is_running && cursor &&
                       cursor->archive_id == settings.archive_id &&
                       cursor->uploader == context_.self.copy;
  if (uploader_ && (!uploads || uploader_->settings() != settings)) uploader_.reset();
  if (uploads && !uploader_) {
    uploader_ =
        std::make_unique<Uploader>(context_, environment_.open_store, environment_.jobs, settings);
  }

  // An outdated view must not undo what an earlier primary has logged. After `pinkv recover-etcd`,
  // no later view has those settings.
  const Epoch rebuilt_epoch =
      GetShardRecord(*context_.cluster.view(), context_.shard).rebuilt_epoch;
  const bool is_in_charge = is_usable && store.is_writing() &&
                            (!cursor || cursor->settings_change_count <= settings.change_count ||
                             cursor->epoch < rebuilt_epoch);
  const bool coordinates = is_in_charge && settings.is_running;
  if (coordinator_ && (!coordinates || coordinator_->epoch() != store.log().end().epoch ||
                       coordinator_->settings_change_count() != settings.change_count)) {
    coordinator_.reset();
  }
  if (coordinates && !coordinator_) {
    coordinator_ =
        std::make_unique<Coordinator>(context_, replicator_, settings, environment_.open_store,
                                      std::bind_front(&Archiver::GetUploaderStatus, this));
  }
  if (is_in_charge && !settings.is_running && replicator_.role() == ServingRole::kPrimary &&
      store.FindNewestProperty(ShardPropertyKind::kLogCursor, kCursorName)) {
    store.AppendProperties({MakeCursorUpdate(kCursorName, std::nullopt)});
  }
}

UploaderStatus Archiver::GetUploaderStatus() {
  context_.store.RequestApply();
  return uploader_ ? uploader_->GetStatus() : UploaderStatus{};
}

Task<> Archiver::AnswerRequests(std::unique_ptr<PeerConnection> connection) {
  Runtime& runtime = context_.runtime;
  while (auto request = co_await WithTimeout(runtime, kRequestTimeout,
                                             connection->Receive<ArchiveRequest>())) {
    if (auto* snapshot = std::get_if<SnapshotRequest>(&*request)) {
      TransferProgress progress;
      co_await connection->Reply(MarkAccessErrorPermanent(
          co_await Race(runtime, UploadBackupSnapshot(std::move(*snapshot), progress),
                        SendProgress(runtime, *connection, progress)),
          context_.self.node));
      break;
    }
    if (auto* live_data = std::get_if<LiveDataRequest>(&*request)) {
      co_await connection->Reply(
          co_await EstimateLiveData(context_.store, std::move(live_data->slots)));
      break;
    }
    co_await connection->Reply<UploaderStatus>(GetUploaderStatus());
  }
}

Task<Result<SnapshotProgress>> Archiver::UploadBackupSnapshot(SnapshotRequest request,
                                                              TransferProgress& progress) {
  CO_ASSIGN_OR_RETURN(const auto archive,
                      co_await Archive::Open(context_.runtime, environment_.open_store,
                                             request.location, request.archive_id));
  const JobLimiter::Permit permit = co_await environment_.jobs.Acquire(context_.runtime);
  const SnapshotOptions options{context_.shard, context_.self.copy, request.minimum_cut,
                                /*finds_lost_keys=*/true};
  CO_ASSIGN_OR_RETURN(UploadedSnapshot snapshot,
                      co_await UploadSnapshot(*archive, context_.store, options, progress));
  co_return SnapshotProgress{progress.bytes_done, progress.bytes_total, progress.bytes_received,
                             std::move(snapshot)};
}

Task<Result<RestoreFiles>> Archiver::BuildRestoreFiles(std::string encoded_source,
                                                       TransferProgress& progress) {
  Runtime& runtime = context_.runtime;
  StorageContext& target = context_.store.context();
  const auto build_files = [&]() -> Task<Result<RestoreFiles>> {
    CO_ASSIGN_OR_RETURN(RestoreSource source, Decode<RestoreSource>(encoded_source));
    CO_ASSIGN_OR_RETURN(const auto archive,
                        co_await Archive::Open(runtime, environment_.open_store, source.location,
                                               source.archive_id));
    const JobLimiter::Permit permit = co_await environment_.jobs.Acquire(runtime);
    // A node that starts deletes every directory with such a name.
    const ScratchOptions scratch{
        fmt::format("{}/shard-{}-restore-{:016x}.removed", environment_.data_directory,
                    context_.shard, runtime.GetRandom()),
        std::min(environment_.memory_bytes / kScratchMemoryDivisor, kMaxScratchCacheBytes)};
    const absl::Cleanup remove_scratch = [&] {
      environment_.cleanup_scope.Spawn(
          RemoveScratchDirectory(runtime, target.scheduler, scratch.directory));
    };
    co_return co_await archive::BuildRestoreFiles(*archive, std::move(source.plan), scratch, target,
                                                  progress);
  };
  co_return MarkAccessErrorPermanent(co_await build_files(), context_.self.node);
}

}  // namespace pinkv::archive
