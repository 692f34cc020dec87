// Typed reads and writes of the records in etcd.
#pragma once

#include <functional>

#include "metadata/metadata_store.h"
#include "metadata/records.h"

namespace pinkv {

template <typename Record>
struct Versioned {
  Record record;
  Revision revision = 0;
};

// For records with an `id`. Linearizable. Fails with kNotFound if the record does not exist.
template <typename Record>
Task<Result<Versioned<Record>>> FetchRecord(MetadataStore& metadata, decltype(Record::id) id);

// Compare-and-swap, with the outcomes of MetadataStore::Commit.
template <typename Record>
Task<Result<Revision>> SwapRecord(MetadataStore& metadata, Record record,
                                  Revision expected_revision);

// Assigns the next id and stores `operation`.
Task<Result<OperationId>> CreateOperation(MetadataStore& metadata, OperationRecord operation);
// Read-modify-write, repeated on conflict. Fails with kAborted if the operation is finished.
Task<Status> UpdateOperation(MetadataStore& metadata, OperationId id,
                             std::function<void(OperationRecord&)> modify);

}  // namespace pinkv
