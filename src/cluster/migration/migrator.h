// One copy's part in slot migrations, as source and as target (P3).
#pragma once

#include <memory>
#include <optional>

#include "cluster/election/replicator.h"
#include "cluster/migration/backup_service.h"
#include "cluster/migration/file_exporter.h"
#include "cluster/migration/import_staging.h"
#include "cluster/migration/migration_state.h"

namespace pinkv {

class Migrator {
 public:
  // Serves PeerService::kMigration. While the copy is primary, it runs the migration operations
  // that target its shard, resolves interrupted ones, and publishes the shard's RoutingRecord.
  Migrator(CopyContext& context, Replicator& replicator, RestoreFileBuilder build_restore_files);
  ~Migrator();

  // For a slot that the store does not own. True while its import may be prepared and awaiting the
  // source's decision: a request then waits for Store::state_changed() instead of being redirected.
  bool IsAwaitingActivation(SlotId slot) const;
  // The shard that this one handed `slot` to, while the routing map may still lack that handoff.
  std::optional<ShardId> FindHandoffTarget(SlotId slot) const;
  // Fails with kUnavailable while a recovered shard may own slots that it does not serve yet. See
  // uncertain_handoffs.h and ownership_repair.h.
  Status CheckSlotsAreKnown() const;
  // For listing or counting the keys of `slots`. Also fails, with kDataLoss, if the shard owns a
  // lost one.
  Status CheckKeysAreKnown(const SlotSet& slots) const;

  // For a standby, which stages and logs its own imports. See RestoreFileBuilder and StagedImport.
  Task<Result<RestoreFiles>> BuildRestoreFiles(std::string source, TransferProgress& progress) {
    return build_restore_files_(std::move(source), progress);
  }
  std::multiset<ImportId>& active_imports() { return imports_.active_imports(); }

 private:
  struct PrimaryTasks;

  // The state as of the applied address. Stops the copy if it cannot be decoded.
  const MigrationState& GetCommittedState() const;
  Task<> FollowRole();
  Task<> AnswerRequest(std::unique_ptr<PeerConnection> connection);
  template <typename Request>
  Task<> DispatchRequest(Request request, std::unique_ptr<PeerConnection> connection);

  CopyContext& context_;
  Replicator& replicator_;
  RestoreFileBuilder build_restore_files_;
  mutable std::string encoded_state_;
  mutable MigrationState decoded_state_;
  ImportStagingService imports_;
  FileExporter file_exporter_;
  std::unique_ptr<PrimaryTasks> primary_tasks_;
  TaskScope scope_;
};

}  // namespace pinkv
