#include "store/transaction.h"

#include <algorithm>

namespace pinkv {

Key PrepareKey(Store& store, SlotId slot, std::string_view name) {
  const Key key{name, store.core_.hasher.ComputeDigest(name)};
  if (store.core_.keys) store.core_.keys->Prefetch(slot, key.digest);
  store.writer_.overlay().Prefetch(key.digest);
  return key;
}

Transaction::~Transaction() {
  if (entry_.is_linked()) End();
}

bool Transaction::TryBegin() {
  if (!store_.transactions_.CanStart(entry_.slot, entry_.keys, entry_.mode)) return false;
  Start();
  return true;
}

Task<Status> Transaction::Begin() {
  if (TryBegin()) co_return Status{};
  CO_RETURN_IF_ERROR(co_await store_.transactions_.WaitForAdmission(entry_));
  Start();
  co_return Status{};
}

Result<TransactionOutcome> Transaction::Commit() {
  PINKV_CHECK(entry_.is_linked(), "the transaction is not running");
  Status status = CheckSize();
  if (status && writes_) status = store_.resources_.CheckWrite(adds_data_);
  if (!status) [[unlikely]] {
    End();
    return std::unexpected(std::move(status).error());
  }
  LogWriter& writer = store_.writer_;
  TransactionOutcome outcome{std::max(required_address_, store_.applied().address)};
  if (writes_) {
    if (!store_.watches_.empty()) MarkWatches();
    outcome = {writer.AddWrites(entry_.slot, *writes_), /*has_writes=*/true};
    writer.RecycleWriteSet(std::move(writes_));
  } else if (required_time_ > store_.logged_time()) {
    outcome.required_address = writer.RequireLoggedTime(required_time_);
  }
  End();
  return outcome;
}

bool Transaction::IsModified(const KeyWatch& watch) {
  if (!watch.IsModified(entry_.now)) return false;
  // The modification may be uncommitted.
  if (store_.is_writing()) required_address_ = store_.GetPendingEnd();
  if (watch.first_expiry_ <= entry_.now) {
    required_time_ = std::max(required_time_, watch.first_expiry_);
  }
  return true;
}

std::optional<KeyInfo> Transaction::Find(const Key& key) {
  const std::optional<KeyInfo> info = FindState(key.digest);
  if (!info || info->expiry == kNoExpiry || info->expiry > entry_.now) return info;
  required_time_ = std::max(required_time_, info->expiry);
  return std::nullopt;
}

Task<Result<std::string_view>> Transaction::ReadValue(const Key& key) {
  if (const std::optional<std::string_view> value = ReadCachedValue(key)) co_return *value;
  CO_RETURN_IF_ERROR(CheckSize());
  CO_ASSIGN_OR_RETURN(const PutRecord record,
                      co_await store_.core_.keys->Read(entry_.slot, key.digest, read_storage_));
  if (record.key != key.name) {
    co_return MakeError(ErrorCode::kConflict, "another key in slot {} has the same digest",
                        entry_.slot);
  }
  CO_RETURN_IF_ERROR(CheckSize());
  co_return TrackRead(key, record.value);
}

std::optional<std::string_view> Transaction::ReadCachedValue(const Key& key) {
  if (entry_.is_aborted || IsTooLarge()) return std::nullopt;
  const std::optional<PutRecord> record = FindCachedRecord(key.digest);
  if (!record || record->key != key.name) return std::nullopt;
  return TrackRead(key, record->value);
}

void Transaction::Put(const Key& key, const KeyInfo& info, std::string_view value) {
  // The transaction cannot commit, so only the key's existence matters.
  if (IsTooLarge()) value = {};
  adds_data_ |= value.size() >= read_size_ || key.digest != read_digest_;
  PrepareWrite().AddPut({entry_.slot, key.name, info.type, info.expiry, info.collection, value},
                        key.digest);
}

void Transaction::SetExpiry(const Key& key, UnixMillis expiry) {
  std::optional<KeyInfo> info = FindState(key.digest);
  PINKV_CHECK(info || entry_.is_aborted, "SetExpiry requires an existing key");
  if (!info) return;
  info->expiry = expiry;
  PrepareWrite().AddExpiry(entry_.slot, key.digest, *info);
}

void Transaction::Delete(const Key& key) { PrepareWrite().AddDelete(entry_.slot, key.digest); }

CollectionId Transaction::CreateCollection() {
  return {std::max<uint64_t>(runtime().GetRandom(), 1)};
}

CollectionKey Transaction::OpenCollection(CollectionId collection) {
  const CollectionKey key{entry_.slot, collection};
  if (store_.is_writing() &&
      (store_.core_.has_partial_batch || range_index().HasStagedRecords(key))) {
    required_address_ = store_.GetPendingEnd();
  }
  return key;
}

void Transaction::WriteField(CollectionId collection, std::string_view field, bool existed,
                             std::optional<std::string_view> value) {
  WriteMember(FieldRecord{entry_.slot, collection, field, existed, value}, value.has_value());
}

void Transaction::WriteScore(CollectionId collection, std::string_view member,
                             std::optional<double> old_score, std::optional<double> new_score) {
  WriteMember(ScoreRecord{entry_.slot, collection, member, old_score, new_score},
              new_score.has_value());
}

Status Transaction::CheckSize() const {
  if (entry_.is_aborted) [[unlikely]] {
    return MakeError(ErrorCode::kUnavailable,
                     "this shard copy cannot complete the request on slot {} in its current role",
                     entry_.slot);
  }
  if (IsTooLarge()) [[unlikely]] {
    return MakeError(ErrorCode::kLimitExceeded, "the transaction's writes exceed {} bytes",
                     kMaxTransactionBytes);
  }
  return {};
}

void Transaction::Start() {
  entry_.now = store_.writer_.AdvanceTime();
  store_.transactions_.Start(entry_);
}

// Rolls back the writes that Commit has not taken.
void Transaction::End() {
  if (writes_) {
    for (const StagedRun& run : writes_->staged_runs()) {
      range_index().Unstage({entry_.slot, run.collection}, run.record_count);
    }
    store_.writer_.RecycleWriteSet(std::move(writes_));
  }
  store_.transactions_.End(entry_);
}

std::optional<KeyInfo> Transaction::FindState(const KeyDigest& digest) {
  if (const KeyWrite* write = writes_ ? writes_->FindKeyWrite(digest) : nullptr) return write->info;
  if (const Overlay::Entry* entry = FindOverlayEntry(digest)) return entry->info;
  return store_.core_.keys->Find(entry_.slot, digest);
}

const Overlay::Entry* Transaction::FindOverlayEntry(const KeyDigest& digest) {
  const Overlay::Entry* entry = store_.writer_.overlay().FindEntry(entry_.slot, digest);
  if (entry != nullptr) required_address_ = std::max(required_address_, entry->end);
  return entry;
}

std::optional<PutRecord> Transaction::FindCachedRecord(const KeyDigest& digest) {
  const KeyWrite* write = writes_ ? writes_->FindKeyWrite(digest) : nullptr;
  if (write != nullptr && write->put_offset != KeyWrite::kValueUnchanged) {
    return ReadPutRecord(writes_->records(), write->put_offset);
  }
  if (const Overlay::Entry* entry = FindOverlayEntry(digest)) {
    if (auto record = store_.writer_.overlay().FindPutRecord(*entry)) return record;
  }
  return store_.core_.keys->ReadCached(entry_.slot, digest);
}

std::string_view Transaction::TrackRead(const Key& key, std::string_view value) {
  read_digest_ = key.digest;
  read_size_ = value.size();
  return value;
}

WriteSet& Transaction::PrepareWrite() {
  if (!writes_) {
    PINKV_CHECK(entry_.is_linked() && entry_.mode == TransactionMode::kReadWrite,
                "a write requires a running read-write transaction");
    writes_ = store_.writer_.AcquireWriteSet();
    entry_.is_aborted |= !store_.is_writing();
  }
  return *writes_;
}

template <typename MemberRecord>
void Transaction::WriteMember(const MemberRecord& record, bool adds_data) {
  WriteSet& writes = PrepareWrite();
  // Staged records are shared, and on a replica the transaction holds no exclusive lock.
  if (entry_.is_aborted || IsTooLarge()) return;
  adds_data_ |= adds_data;
  // Staging comes first: adding the record invalidates views into the write set.
  range_index().Stage(record);
  writes.AddMemberRecord(record);
}

void Transaction::MarkWatches() {
  for (const KeyWrite& write : writes_->key_writes()) {
    store_.watches_.MarkModified(ObjectId::ForKey(entry_.slot, write.digest));
  }
  for (const StagedRun& run : writes_->staged_runs()) {
    store_.watches_.MarkModified(ObjectId::ForCollection(entry_.slot, run.collection));
  }
}

}  // namespace pinkv
