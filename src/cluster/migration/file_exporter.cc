#include "cluster/migration/file_exporter.h"

#include "cluster/membership/log_copy.h"
#include "cluster/membership/timeouts.h"
#include "cluster/migration/tail_sender.h"

namespace pinkv {
namespace {

// The source's primary sends the rest without pacing it.
constexpr uint64_t kMaxAcceptableLagBytes = 32 * kMiB;

Task<Status> WaitForApply(ReplicatedLog& store) {
  const LogAddress applied = store.applied().address;
  while (store.applied().address == applied) co_await store.progress().Wait();
  co_return {};
}

}  // namespace

Task<> FileExporter::Answer(CheckExporterRequest /*request*/, PeerConnection& connection) {
  Result<Confirmation> reply;
  if (replicator_.role() == ServingRole::kNone) {
    reply = MakeError(ErrorCode::kUnavailable, "{} does not serve", context_.GetName());
  }
  co_await connection.Reply(std::move(reply));
}

Task<> FileExporter::Answer(CatchUpRequest request, PeerConnection& connection) {
  co_await connection.Reply(co_await SendAppliedRecords(std::move(request), connection));
}

Task<> FileExporter::Answer(UpdateLeaseRequest request, PeerConnection& connection) {
  LeaseRegistry& leases = context_.store.leases();
  if (request.address) {
    // Without its lease the run continues for as long as the log is there.
    (void)leases.AdvanceLeasedLog(LeaseId{request.id.value}, *request.address);
  } else {
    leases.ReleaseLease(LeaseId{request.id.value});
  }
  co_await connection.Reply<Confirmation>({});
}

Task<Result<TailMessage>> FileExporter::SendAppliedRecords(CatchUpRequest request,
                                                           PeerConnection& connection) {
  ReplicatedLog& store = context_.store;
  TailSender sender(store, connection, std::move(request.slots), request.from);
  // The source's primary may have truncated the log that a replaced copy has not applied yet.
  const LogAddress committed = store.commit_address();
  // Grows with each pass that gains nothing, so that a steady lag ends the catch-up too.
  uint64_t acceptable_lag_bytes = kLogChunkBytes;
  do {
    store.RequestApply();
    while (store.applied().address < committed &&
           store.applied().address <= sender.sent_address()) {
      CO_RETURN_IF_ERROR(co_await WithTimeout(context_.runtime, kPeerTimeout, WaitForApply(store)));
    }
    sender.set_paced(store.applied().address > sender.sent_address() + kLogChunkBytes);
    const LogAddress begin = sender.sent_address();
    CO_RETURN_IF_ERROR(co_await sender.SendCommittedRecords(store.applied().address));
    if (store.applied().address > sender.sent_address() + (sender.sent_address() - begin)) {
      acceptable_lag_bytes = std::min(acceptable_lag_bytes / 4 * 5, kMaxAcceptableLagBytes);
    }
  } while (sender.sent_address() < committed ||
           store.applied().address > sender.sent_address() + acceptable_lag_bytes);
  co_return CommitTail{};
}

}  // namespace pinkv
