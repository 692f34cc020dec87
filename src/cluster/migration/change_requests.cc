#include "cluster/migration/change_requests.h"

namespace pinkv {

Task<Status> CommitPreparedChange(Runtime& runtime, PeerConnection& connection,
                                  Duration silence_timeout) {
  connection.Send(CommitChange{});
  for (CommitProgress progress; !progress.is_committed;) {
    CO_ASSIGN_OR_RETURN(progress, co_await WithTimeout(runtime, silence_timeout,
                                                       connection.Receive<CommitProgress>()));
  }
  co_return {};
}

Task<Result<ChangeOutcome>> FetchChangeOutcome(PeerNetwork& network, PeerAddress primary,
                                               PreparedChange change, Duration timeout) {
  return network.Call<ChangeOutcome>(std::move(primary), PeerService::kMigration,
                                     MigrationRequest(ChangeOutcomeRequest{std::move(change)}),
                                     timeout);
}

}  // namespace pinkv
