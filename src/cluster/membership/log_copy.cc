#include "cluster/membership/log_copy.h"

#include <algorithm>

#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

// The size of the batches that precede the first record of import `id`.
Result<size_t> CountBytesBeforeImport(std::string_view batches, ImportId id) {
  ASSIGN_OR_RETURN(const auto records, FindImportRecords(batches));
  ASSIGN_OR_RETURN(const Batch first_batch, ReadBatch(batches));
  return std::ranges::find(records, id, &ImportRecord::id)->address - first_batch.address;
}

}  // namespace

Task<Status> ReceiveLogChunk(Runtime& runtime, PeerConnection& connection) {
  while (true) {
    const uint64_t received_bytes = connection.received_bytes();
    const auto chunk = co_await WithTimeout(runtime, kPeerTimeout, connection.Receive<LogChunk>());
    if (chunk) co_return {};
    if (chunk.error().code != ErrorCode::kTimeout ||
        connection.received_bytes() == received_bytes) {
      co_return std::unexpected(chunk.error());
    }
  }
}

Task<Status> AppendReceivedBatches(CopyContext& context, const PeerAddress& source,
                                   std::string_view batches) {
  Store& store = context.store;
  Buffer memory;
  if (batches.size() >= kMinPrefaultedBytes) {
    memory = co_await PrefaultBatchMemory(context.runtime, batches.size());
  }
  co_await store.throttle().Admit();
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto missing_import, store.FindMissingImport(batches));
    if (!missing_import) co_return store.AppendBatches(batches, std::move(memory));
    // An import that no record names is discarded within seconds, so the records of the earlier
    // ones cannot wait for this download.
    CO_ASSIGN_OR_RETURN(const size_t byte_count, CountBytesBeforeImport(batches, *missing_import));
    if (byte_count > 0 && byte_count < batches.size()) {
      CO_RETURN_IF_ERROR(store.AppendBatches(batches.substr(0, byte_count)));
      batches.remove_prefix(byte_count);
      memory = {};
    }
    context.runtime.ReachProbe("replication.missing_import");
    context.transfers.AdoptStagedFiles(*missing_import, context.self.copy);
    CO_RETURN_IF_ERROR(co_await context.transfers.FetchImport(source, *missing_import));
  }
}

Task<Status> FetchLog(CopyContext& context, Epoch epoch, PeerAddress source, SealReply reported) {
  Store& store = context.store;
  const LogAddress common = FindCommonPrefix(store.log().history(), reported.history);
  if (reported.history.GetFirstAddress() > common) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the log to fetch has no history before address {}",
                        reported.history.GetFirstAddress());
  }
  if (common < store.log().end().address) {
    context.runtime.ReachProbe("replication.truncate_tail");
    CO_RETURN_IF_ERROR(co_await store.TruncateTail(common));
  }
  context.runtime.ReachProbe("failover.fetching_log");

  CO_ASSIGN_OR_RETURN(
      const auto connection,
      co_await WithTimeout(context.runtime, kPeerTimeout,
                           context.peers.Connect(source, PeerService::kMembership)));
  connection->Send(MembershipRequest(FetchLogRequest{epoch, common, reported.end.address}));
  while (store.log().end().address < reported.end.address) {
    CO_RETURN_IF_ERROR(co_await ReceiveLogChunk(context.runtime, *connection));
    CO_RETURN_IF_ERROR(co_await AppendReceivedBatches(context, source, connection->payload()));
  }
  if (store.log().end() != reported.end) {
    co_return MakeError(ErrorCode::kConflict, "the fetched log differs from the reported one");
  }
  co_return {};
}

Task<Status> SendLogRange(Store& store, const Epoch& promised_epoch, PeerConnection& connection,
                          FetchLogRequest request) {
  const auto check_sealed = [&]() -> Status {
    if (promised_epoch == request.epoch && request.end <= store.log().end().address) return {};
    return MakeError(ErrorCode::kConflict, "the log is no longer sealed for epoch {}",
                     request.epoch);
  };
  for (LogAddress address = request.begin; address < request.end;) {
    CO_RETURN_IF_ERROR(check_sealed());
    CO_ASSIGN_OR_RETURN(Buffer batches, co_await store.ReadBatches(address, kLogChunkBytes));
    CO_RETURN_IF_ERROR(check_sealed());
    address = address + batches.size();
    connection.Send(LogChunk{}, std::move(batches));
    CO_RETURN_IF_ERROR(co_await connection.WaitForOutput(0));
  }
  co_return {};
}

void RetainLogForMembers(CopyContext& context, std::vector<LogLease> leases) {
  std::erase_if(leases, [&](const LogLease& lease) { return lease.member == context.self.copy; });
  // A deposed primary may have advanced a lease further than its successor knows. The successor's
  // lower address would then precede this log, and so pin none of it.
  const LogAddress first_address = context.store.log().first_streamable_address();
  for (const LogLease& previous : context.store.leases().GetLogLeases()) {
    const auto lease = std::ranges::find(leases, previous.member, &LogLease::member);
    if (lease != leases.end() && lease->address < first_address) {
      lease->address = std::max(lease->address, previous.address);
    }
  }
  context.store.leases().SetLogLeases(std::move(leases));
}

}  // namespace pinkv
