#include "cluster/metadata/record_access.h"

#include <utility>

namespace pinkv {

Task<Result<OperationId>> CreateOperation(MetadataStore& metadata, OperationRecord operation) {
  while (true) {
    CO_ASSIGN_OR_RETURN(auto counter, co_await FetchRecordOr(metadata, OperationCounterRecord{}));
    operation.id = {++counter.record.last_id.value};
    MetadataTransaction transaction;
    AddSwap(transaction, counter.record, counter.revision);
    transaction.writes.push_back({GetRecordKey(operation), EncodeRecord(operation)});
    const auto revision = co_await metadata.Commit(std::move(transaction));
    if (revision) co_return operation.id;
    if (revision.error().code != ErrorCode::kConflict) co_return std::unexpected(revision.error());
  }
}

Task<Status> UpdateOperation(MetadataStore& metadata, OperationId id,
                             std::function<void(OperationRecord&)> modify) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto current, co_await FetchRecord<OperationRecord>(metadata, id));
    if (current.record.IsFinished()) {
      co_return MakeError(ErrorCode::kAborted, "operation {} is in the final state {}", id,
                          GetName(current.record.state));
    }
    OperationRecord modified = current.record;
    modify(modified);
    if (modified == current.record) co_return {};
    const auto revision = co_await SwapRecord(metadata, modified, current.revision);
    if (revision) co_return {};
    if (revision.error().code != ErrorCode::kConflict) co_return std::unexpected(revision.error());
  }
}

}  // namespace pinkv
