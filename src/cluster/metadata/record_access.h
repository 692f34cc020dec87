// Typed reads and writes of the records in etcd.
#pragma once

#include <functional>

#include "cluster/metadata/metadata_store.h"
#include "cluster/metadata/record_codec.h"

namespace pinkv {

template <typename Record>
struct Versioned {
  Record record;
  Revision revision = 0;
};

// Makes `transaction` fail unless the stored record is still `current`.
template <typename Record>
void RequireUnchanged(MetadataTransaction& transaction, const Versioned<Record>& current) {
  transaction.conditions.push_back({GetRecordKey(current.record), current.revision});
}

// Adds a compare-and-swap of one record to `transaction`.
template <typename Record>
void AddSwap(MetadataTransaction& transaction, const Record& record, Revision expected_revision) {
  transaction.conditions.push_back({GetRecordKey(record), expected_revision});
  transaction.writes.push_back({GetRecordKey(record), EncodeRecord(record)});
}

// Linearizable. Fails with kNotFound if the record does not exist.
template <typename Record>
Task<Result<Versioned<Record>>> FetchRecordByKey(MetadataStore& metadata, std::string key) {
  CO_ASSIGN_OR_RETURN(const MetadataEntry entry, co_await metadata.Get(key));
  if (!entry.value) co_return MakeError(ErrorCode::kNotFound, "etcd has no key {:?}", key);
  CO_ASSIGN_OR_RETURN(Record record, DecodeRecord<Record>(key, *entry.value));
  co_return Versioned<Record>{std::move(record), entry.revision};
}

// The same for records with an `id`.
template <typename Record>
Task<Result<Versioned<Record>>> FetchRecord(MetadataStore& metadata, decltype(Record::id) id) {
  return FetchRecordByKey<Record>(metadata, MakeRecordKey<Record>(id));
}

// The stored record with the key of `initial`, or `initial` at revision 0 if there is none.
template <typename Record>
Task<Result<Versioned<Record>>> FetchRecordOr(MetadataStore& metadata, Record initial) {
  auto stored = co_await FetchRecordByKey<Record>(metadata, GetRecordKey(initial));
  if (stored || stored.error().code != ErrorCode::kNotFound) co_return stored;
  co_return Versioned<Record>{std::move(initial), 0};
}

// Compare-and-swap, with the outcomes of MetadataStore::Commit.
template <typename Record>
Task<Result<Revision>> SwapRecord(MetadataStore& metadata, const Record& record,
                                  Revision expected_revision) {
  MetadataTransaction transaction;
  AddSwap(transaction, record, expected_revision);
  return metadata.Commit(std::move(transaction));
}

// Assigns the next id and stores `operation`. The caller sets `created_at`. After an error the
// operation may exist nevertheless.
Task<Result<OperationId>> CreateOperation(MetadataStore& metadata, OperationRecord operation);
// Read-modify-write, repeated on conflict. Fails with kAborted if the operation is finished.
// Whoever finishes an operation sets `finished_at`.
Task<Status> UpdateOperation(MetadataStore& metadata, OperationId id,
                             std::function<void(OperationRecord&)> modify);

}  // namespace pinkv
