// A primary's part in backups and restores.
#pragma once

#include <set>

#include "migration/messages.h"
#include "migration/ownership_log.h"

namespace pinkv {

class BackupService {
 public:
  BackupService(OwnershipLog& log, std::multiset<ImportId>& active_imports)
      : log_(log), active_imports_(active_imports), scope_(log.context().runtime) {}

  template <typename Request>
  void Accept(Request request, std::unique_ptr<PeerConnection> connection) {
    scope_.Spawn(Answer(std::move(request), std::move(connection)));
  }

 private:
  Task<> Answer(BackupCutRequest request, std::unique_ptr<PeerConnection> connection);
  Task<> Answer(RestoreRequest request, std::unique_ptr<PeerConnection> connection);
  Task<Result<LogAddress>> ConfirmCut();
  Status CheckRestorable(const RestoreRequest& request) const;
  Task<Status> Restore(const RestoreRequest& request, TransferProgress& progress);
  Task<Status> CommitImport(const RestoreRequest& request, ImportId id);

  OwnershipLog& log_;
  std::multiset<ImportId>& active_imports_;
  TaskScope scope_;
};

}  // namespace pinkv
