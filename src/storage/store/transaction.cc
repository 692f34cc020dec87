#include "storage/store/transaction.h"

#include <algorithm>
#include <tuple>

#include "storage/keys/value_reader.h"
#include "storage/store/applicable_records.h"
#include "storage/store/paged_string.h"
#include "storage/store/store_impl.h"
#include "storage/store/write_annotator.h"

namespace pinkv {

constexpr size_t kSpillBytes = 32 * kKiB;
// Of all writers. It covers a commit's latency, and adds little to that of the others.
constexpr uint64_t kMaxUnappliedBytesBeforeSpill = 4 * kSpillBytes;
// The range index has no notification for the end of an overload.
constexpr Duration kSpillPollInterval = 1ms;
// A KeyWrite and its index entry, or a staged member's entries in the memtable.
constexpr size_t kBookkeepingBytesPerRecord = 96;
constexpr size_t kVerifiedNameBytesPerStep = 64 * kKiB;

namespace {

std::unexpected<Error> MakeDigestCollisionError(SlotId slot) {
  return MakeError(ErrorCode::kConflict, "another key in slot {} has the same digest", slot);
}

WriteKind ClassifyWrites(const WriteSet& writes, bool adds_data) {
  if (adds_data) return WriteKind::kGrowth;
  const bool has_update = writes.member_record_count() > 0 ||
                          std::ranges::any_of(writes.key_writes(), [](const KeyWrite& write) {
                            return write.info.has_value();
                          });
  return has_update ? WriteKind::kUpdate : WriteKind::kKeyDeletion;
}

// Whether another transaction may have used `key` in a way that the lock of the script `entry`
// would have excluded.
bool IsUsedSinceStart(const TransactionEntry& entry, const Key& key, const KeyInfo& info) {
  if (CoversSlot(entry.keys)) return false;
  const ScriptState& script = *entry.script;
  if (script.has_unrecorded_keys) return true;
  const ObjectId id = ObjectId::ForKey(entry.slot, key.digest);
  if (entry.mode == TransactionMode::kReadWrite) return script.used_keys.contains(id);
  return script.changed_objects.contains(id) ||
         script.changed_objects.contains(ObjectId::ForCollection(entry.slot, info.collection));
}

}  // namespace

Status CheckMemberChangeCount(uint64_t member_count) {
  if (member_count <= kMaxTransactionMemberCount) return {};
  return MakeError(ErrorCode::kLimitExceeded, "the transaction changes more than {} members",
                   kMaxTransactionMemberCount);
}

std::unexpected<Error> MakeUncertainKeyError(SlotId slot) {
  return MakeError(ErrorCode::kDataLoss,
                   "data loss: it is unknown whether a key in slot {} exists; set or delete it, or "
                   "restore the slot. SCAN with TYPE uncertain lists such keys",
                   slot);
}

Key PrepareKey(Store& store, SlotId slot, std::string_view name) {
  StoreImpl& impl = store.impl();
  const Key key{name, impl.core_.hasher.ComputeDigest(name)};
  if (impl.core_.keys) impl.core_.keys->PrefetchSlot(slot);
  impl.writer_.overlay().Prefetch(key.digest);
  return key;
}

Transaction::~Transaction() {
  if (entry_.is_linked()) End();
}

void Transaction::ExpectUndeclaredKeys() {
  store_.transactions_.AddScript(entry_, store_.writer_.time());
}

Runtime& Transaction::runtime() const { return store_.core_.runtime; }

uint64_t Transaction::max_unpaged_string_bytes() const {
  return store_.core_.options.max_unpaged_string_bytes;
}

Semaphore& Transaction::large_read_mutex() { return store_.core_.keys->large_read_mutex(); }

RangeIndex& Transaction::range_index() { return *store_.core_.ranges; }

void Transaction::BeginRemovalByCopy(uint64_t member_count) {
  is_removing_by_copy_ = store_.resources_.HasMemoryForMembers(member_count);
}

Status Transaction::CheckWrite(WriteKind kind, uint64_t byte_count) const {
  return store_.resources_.CheckWrite(kind, byte_count);
}

bool Transaction::UpdateTime() {
  return store_.writer_.UpdateTime() || store_.clock().GetMaxTime();
}

bool Transaction::TryBegin() {
  if (HasAmbiguousDigest(entry_.keys)) return false;
  if (!UpdateTime() || !store_.transactions_.CanStart(entry_.slot, entry_.keys, entry_.mode)) {
    return false;
  }
  Start();
  return true;
}

Task<Status> Transaction::Begin() {
  if (TryBegin()) co_return Status{};
  LogWriter& writer = store_.writer_;
  do {
    if (!UpdateTime()) CO_RETURN_IF_ERROR(co_await writer.WaitForAgreedTime());
    CO_RETURN_IF_ERROR(co_await store_.transactions_.WaitForAdmission(entry_));
  } while (!UpdateTime() || writer.IsTimeResetPending());
  Start();
  co_return co_await VerifyKeyNames(entry_.keys);
}

bool Transaction::HasAmbiguousDigest(std::span<const Key> keys) const {
  return std::ranges::any_of(
      keys, [&](const Key& key) { return store_.core_.hasher.IsDigestAmbiguous(key.name); });
}

Task<Status> Transaction::VerifyKeyNames(std::span<const Key> keys) {
  const KeyHasher& hasher = store_.core_.hasher;
  size_t step_bytes = 0;
  for (const Key& key : keys) {
    if (!hasher.IsDigestAmbiguous(key.name)) continue;
    const KeyDigest unique_digest = hasher.ComputeUniqueDigest(key.name);
    if (!verified_digests_.contains(key.digest)) CO_RETURN_IF_ERROR(co_await VerifyStoredName(key));
    if (verified_digests_.try_emplace(key.digest, unique_digest).first->second != unique_digest) {
      co_return MakeDigestCollisionError(entry_.slot);
    }
    step_bytes += key.name.size();
    if (step_bytes < kVerifiedNameBytesPerStep) continue;
    step_bytes = 0;
    co_await runtime().Yield();
  }
  co_return Status{};
}

Task<Status> Transaction::VerifyStoredName(const Key& key) {
  CO_RETURN_IF_ERROR(CheckCanCommit());
  if (!FindState(key.digest)) co_return Status{};
  Buffer storage;
  std::optional<std::string_view> name;
  if (const std::optional<PutRecord> cached = FindCachedRecord(key.digest)) {
    name = cached->key;
  } else {
    KeyIndex& keys = *store_.core_.keys;
    // A small record costs the same read, and is cached afterwards.
    if (keys.GetUncachedSize(entry_.slot, key.digest) > key.name.size() + kBlockSize) {
      const bool has_name = co_await keys.values().HasStoredName(entry_.slot, key.digest, key.name);
      CO_RETURN_IF_ERROR(CheckCanCommit());
      if (has_name || !FindState(key.digest)) co_return Status{};
    }
    const Result<PutRecord> record = co_await keys.Read(entry_.slot, key.digest, storage);
    CO_RETURN_IF_ERROR(CheckCanCommit());
    // A key whose name is lost with its value must remain deletable and replaceable.
    if (!record && record.error().code != ErrorCode::kDataLoss) {
      co_return std::unexpected(record.error());
    }
    name = record ? record->key : FindKeyName(storage.view(), store_.core_.hasher, key.digest);
  }
  if (name && *name != key.name) co_return MakeDigestCollisionError(entry_.slot);
  co_return Status{};
}

Task<> Transaction::PrepareLargeCommit() {
  if (NeedsTimeConfirmation()) {
    ShardClock& clock = store_.clock();
    const bool is_confirmed = time_state_ == TimeState::kProvisional &&
                              co_await clock.WaitForVote() && clock.is_confirmed() &&
                              clock.step_count() == clock_step_count_;
    time_state_ = is_confirmed ? TimeState::kConfirmed : TimeState::kRejected;
    // Commit will fail. The wait keeps the caller from repeating the request in a busy loop.
    if (!is_confirmed) std::ignore = co_await store_.writer_.WaitForAgreedTime();
  }
  if (!NeedsBatchMemory()) co_return;
  batch_memory_ =
      co_await PrefaultBatchMemory(runtime(), kBatchHeaderBytes + writes_->records().size());
}

Result<TransactionOutcome> Transaction::Commit(uint64_t clock_round) {
  PINKV_CHECK(entry_.is_linked(), "the transaction is not running");
  Status status = CheckCanCommit();
  if (status && depends_on_time_ && time_state_ != TimeState::kConfirmed) [[unlikely]] {
    status = MakeUnconfirmedClockError();
  }
  if (status && clock_round != 0 &&
      store_.clock().GetStampState(clock_stamp_) != ShardClock::StampState::kValid) [[unlikely]] {
    status = MakeUnconfirmedClockError();
  }
  if (status && writes_ && !is_annotated_ && store_.context().is_log_annotated) [[unlikely]] {
    status = MakeError(ErrorCode::kUnavailable, "the archive started during the request");
  }
  if (status && writes_) {
    status = store_.resources_.CheckWrite(ClassifyWrites(*writes_, adds_data_),
                                          writes_->records().size());
  }
  if (!status) [[unlikely]] {
    End();
    return std::unexpected(std::move(status).error());
  }
  LogWriter& writer = store_.writer_;
  if (clock_round != 0) writer.RequireClockCheck(clock_round, clock_stamp_);
  TransactionOutcome outcome{
      std::max({required_address_, store_.applied().address, writer.activation_end()})};
  if (writes_) {
    if (!store_.watches_.empty() || store_.transactions_.has_scripts()) AnnounceWrites();
    if (!batch_memory_.empty()) store_.core_.log->OfferBatchMemory(std::move(batch_memory_));
    outcome = {writer.AddWrites(entry_.slot, *writes_), /*has_writes=*/true};
    if (source_sequence_ != 0) [[unlikely]] {
      store_.core_.sources.SetPendingSequence(entry_.slot, source_sequence_);
    }
    writer.RecycleWriteSet(std::move(writes_));
  } else if (required_time_ > store_.logged_time()) {
    outcome.required_address = writer.RequireLoggedTime(required_time_);
  }
  if (has_agreed_time_ && (depends_on_time_ || min_deadline_ < kMaxUnixMillis)) {
    outcome.time_version = clock_stamp_.time_version;
  }
  if (!depends_on_time_) outcome.valid_until = min_deadline_;
  End();
  return outcome;
}

Result<Key> Transaction::AddKey(std::string_view name) {
  const Key key = PrepareKey(store_, entry_.slot, name);
  if (added_key_observer_ != nullptr) [[unlikely]]
    (*added_key_observer_)(key);
  if (entry_.HasKey(key.digest) || (writes_ && writes_->FindKeyWrite(key.digest))) return key;
  store_.writer_.UpdateTime();
  RETURN_IF_ERROR(CheckCanCommit());
  const KeyInfo info = FindState(key.digest).value_or(KeyInfo{});
  if (ConflictsByExpiry(key, info)) {
    entry_.needs_primary = !store_.is_writing();
    return MakeError(ErrorCode::kUnavailable, "a key expired while the request was running");
  }
  // A replica may have applied a part of a batch.
  if ((!store_.is_writing() && store_.core_.has_partial_batch) ||
      !store_.transactions_.TryAddKey(entry_, key.digest)) {
    return MakeError(ErrorCode::kUnavailable, "an undeclared key is in use by another request");
  }
  entry_.LowerTimeLimit(GetDeadline(info.expiry));
  // The logged time of a replica can be earlier than that of an applied write.
  const bool may_be_later = store_.writer_.time() != entry_.now || !store_.is_writing();
  if (entry_.script && may_be_later && IsUsedSinceStart(entry_, key, info)) {
    entry_.script->follows_later_transaction = true;
  }
  return key;
}

RestartNeeds Transaction::GetRestartNeeds() const {
  RestartNeeds needs{.has_time_conflict = HasTimeConflict(),
                     .needs_primary = entry_.needs_primary,
                     .needs_checked_write = needs_checked_write_,
                     .staging_bytes = refused_staging_bytes_};
  const AddedKeys* added = entry_.added_keys.get();
  if (added != nullptr && (added->lacks_lock || needs.has_time_conflict)) needs.keys = added->keys;
  return needs;
}

bool Transaction::ConflictsByExpiry(const Key& key, const KeyInfo& info) {
  if (is_time_outdated_ && info.expiry != kNoExpiry) return true;
  const UnixMillis time = store_.writer_.time();
  const UnixMillis deadline = GetDeadline(info.expiry);
  const bool has_expired_meanwhile = deadline > entry_.now && deadline <= time;
  ScriptState* script = entry_.script.get();
  const bool has_changed =
      script == nullptr ||
      script->changed_objects.contains(ObjectId::ForKey(entry_.slot, key.digest)) ||
      script->changed_objects.contains(ObjectId::ForCollection(entry_.slot, info.collection));
  if (entry_.mode == TransactionMode::kReadWrite) {
    // Another request, or a replica, may have reported the key as expired.
    return has_expired_meanwhile && (has_changed || deadline <= script->unheld_time);
  }
  // Nothing is held for a reader, so it must not combine a key that has expired meanwhile with one
  // that may have been written after that.
  if (script != nullptr) script->has_added_changed_key |= has_changed;
  return (script == nullptr || script->has_added_changed_key) &&
         (has_expired_meanwhile || store_.writer_.GetTimeLimit(entry_) < time);
}

bool Transaction::IsModified(const KeyWatch& watch) {
  depends_on_time_ |= watch.first_expiry_ <= max_time_;
  min_deadline_ = std::min(min_deadline_, watch.first_expiry_);
  // Watched keys are neither locked nor held, so others may have seen them expire since the start.
  const UnixMillis time = std::max(entry_.now, store_.writer_.time());
  if (!watch.IsModified(time)) return false;
  // The modification may be uncommitted.
  if (store_.is_writing()) required_address_ = store_.GetPendingEnd();
  if (watch.first_expiry_ <= time) required_time_ = std::max(required_time_, watch.first_expiry_);
  return true;
}

bool Transaction::HasLoggedWatches() const {
  return store_.core_.logged_watches.HasWatches(entry_.slot);
}

bool Transaction::HasModifiedAbandonedWatch(const BlockOrigin& origin, const KeyDigest& digest,
                                            std::set<uint64_t>& checked_watches) {
  // The table knows the applied writes.
  const auto has_unapplied_change = [this](const WatchedKey& key) {
    const bool has_expired = FindState(key.digest) && !FindUnexpired({.digest = key.digest});
    return has_expired || FindOverlayEntry(key.digest) != nullptr ||
           (key.collection != CollectionId{} &&
            range_index().HasStagedRecords(OpenCollection(key.collection)));
  };
  const auto is_modified = [&](const LoggedWatch& watch) {
    return checked_watches.insert(watch.id.watch_number).second &&
           (watch.is_modified || std::ranges::any_of(watch.keys, has_unapplied_change));
  };
  const auto has_watch = [&](std::optional<KeyDigest> watched_digest) {
    return store_.core_.logged_watches.HasAbandonedWatch(entry_.slot, watched_digest, origin,
                                                         is_modified);
  };
  return has_watch(std::nullopt) || has_watch(digest);
}

std::optional<KeyInfo> Transaction::Find(const Key& key) {
  std::optional<KeyInfo> info = FindUnexpired(key);
  if (info && info->type == kUncertainType) [[unlikely]] {
    entry_.is_aborted = has_found_uncertain_key_ = true;
    info.reset();
  }
  if (is_annotated_ && info && info->collection != CollectionId{}) [[unlikely]] {
    GetAnnotator().RecordFoundKey(key.name, *info);
  }
  return info;
}

bool Transaction::DeleteIfPresent(const Key& key) {
  const std::optional<KeyInfo> info = FindUnexpired(key);
  if (info) Delete(key);
  return info && info->type != kUncertainType;
}

std::optional<KeyInfo> Transaction::FindUnexpired(const Key& key) {
  std::optional<KeyInfo> info = FindState(key.digest);
  if (info && info->expiry != kNoExpiry) {
    if (store_.core_.IsExpired(entry_.slot, info->expiry, entry_.now)) {
      RecordExpiredKey(key, info->expiry);
      info.reset();
    } else {
      info->expiry = GetDeadline(info->expiry);
      if (!IsExpirySuspended(store_.core_.sources, entry_.slot)) [[likely]] {
        depends_on_time_ |= info->expiry <= max_time_;
        min_deadline_ = std::min(min_deadline_, info->expiry);
      }
    }
  }
  if (entry_.mode == TransactionMode::kReadOnly) {
    StorageCounters& counters = store_.context().counters;
    ++(info ? counters.found_key_count : counters.absent_key_count);
  }
  return info;
}

KeyState Transaction::InspectKey(const Key& key) {
  const std::optional<KeyInfo> info = FindState(key.digest);
  if (!info) return {};
  const bool is_expired = store_.core_.IsExpired(entry_.slot, info->expiry, entry_.now);
  return {is_expired ? KeyPresence::kExpired : KeyPresence::kAlive, info->collection};
}

Result<bool> Transaction::HasDueFields(const KeyInfo& info) {
  if (is_following_) return false;
  const UnixMillis deadline = info.field_deadlines.earliest;
  const bool is_due = deadline <= entry_.now;
  if (entry_.mode == TransactionMode::kReadWrite ? !may_read_time_ : is_due || is_time_outdated_) {
    needs_checked_write_ = entry_.is_aborted = true;
  }
  RETURN_IF_ERROR(CheckNotAborted());
  depends_on_time_ |= is_due || deadline <= max_time_;
  if (!is_due) min_deadline_ = std::min(min_deadline_, deadline);
  return is_due;
}

void Transaction::BeginFieldExpiry() {
  if (is_annotated_) GetAnnotator().SetExpiringFields(true);
}

void Transaction::RecordFieldExpiry() {
  if (annotator_) annotator_->SetExpiringFields(false);
  if (observed_writes_ != nullptr) *observed_writes_ = {.has_expired_fields = true};
}

void Transaction::RecordExpiredKey(const Key& key, UnixMillis stored_expiry) {
  const ExpiryState& state = store_.core_.expiry_state;
  if (state.IsBelowFloor(entry_.slot, stored_expiry)) return;
  const UnixMillis deadline = GetDeadline(stored_expiry);
  required_time_ = std::max(required_time_, deadline);
  if (store_.is_writing()) {
    store_.transactions_.RecordExpiredKey(ObjectId::ForKey(entry_.slot, key.digest), deadline);
    // The holder saw the key alive, so its writes must be visible everywhere before this reply.
    if (state.IsHeld(entry_.slot, stored_expiry)) required_address_ = store_.GetPendingEnd();
  } else if (state.IsHeld(entry_.slot, stored_expiry)) {
    runtime().ReachProbe("store.held_key_read_on_replica");
    entry_.needs_primary = entry_.is_aborted = true;
  }
}

Task<Result<std::string_view>> Transaction::ReadValue(const Key& key) {
  if (const std::optional<std::string_view> value = ReadCachedValue(key)) co_return *value;
  CO_RETURN_IF_ERROR(CheckCanCommit());
  if (const KeyInfo info = FindState(key.digest).value_or(KeyInfo{}); info.IsPagedString()) {
    CO_ASSIGN_OR_RETURN(PagedString string, co_await PagedString::Open(*this, info.collection));
    CO_ASSIGN_OR_RETURN(read_storage_, co_await string.Read(0, string.size()));
    co_return TrackRead(key, read_storage_.view());
  }
  CO_ASSIGN_OR_RETURN(const PutRecord record,
                      co_await store_.core_.keys->Read(entry_.slot, key.digest, read_storage_));
  if (record.key != key.name) co_return MakeDigestCollisionError(entry_.slot);
  CO_RETURN_IF_ERROR(CheckCanCommit());
  co_return TrackRead(key, record.value);
}

std::optional<std::string_view> Transaction::ReadCachedValue(const Key& key) {
  if (entry_.is_aborted || IsTooLarge()) return std::nullopt;
  const std::optional<PutRecord> record = FindCachedRecord(key.digest);
  if (!record || record->key != key.name || GetKeyInfo(*record).IsPagedString()) {
    return std::nullopt;
  }
  return TrackRead(key, record->value);
}

Task<Result<std::optional<uint64_t>>> Transaction::ReadLostMemberCount(const Key& key) {
  CO_RETURN_IF_ERROR(CheckCanCommit());
  const std::optional<uint64_t> member_count =
      co_await store_.core_.keys->values().ReadMemberCount(entry_.slot, key.digest);
  CO_RETURN_IF_ERROR(CheckCanCommit());
  co_return member_count;
}

void Transaction::Put(const Key& key, const KeyInfo& info, std::string_view value) {
  WriteSet& writes = PrepareWrite(key.name.size() + value.size());
  // The transaction cannot commit, so only the key's existence matters.
  if (IsTooLarge()) value = {};
  // A hash is also written again when only its deadlines change.
  const bool is_same_hash =
      info.type == ValueType::kHash &&
      (info.collection != CollectionId{}
           ? FindState(key.digest).value_or(KeyInfo{}).collection == info.collection
           : !info.field_deadlines.empty() && key.digest == read_digest_ &&
                 value.size() == read_size_);
  adds_data_ |= !is_removing_by_copy_ && !is_same_hash &&
                (value.size() >= read_size_ || key.digest != read_digest_);
  if (RequiresFormatLevel5(info)) [[unlikely]] {
    RequireFormatLevel5();
  }
  PutRecord record = MakePutRecord(entry_.slot, key.name, info, value);
  record.expiry = store_.core_.expiry_state.EncodeDeadline(entry_.slot, info.expiry);
  if (annotator_) [[unlikely]] {
    // It may move the buffer, but writes nothing before a `value` that can point there.
    annotator_->AnnotatePut(writes, key.name, info);
  }
  writes.AddPut(record, key.digest);
  RecordWrite(ObjectId::ForKey(entry_.slot, key.digest));
}

void Transaction::SetExpiry(const Key& key, UnixMillis expiry) {
  std::optional<KeyInfo> info = FindState(key.digest);
  PINKV_CHECK(info || entry_.is_aborted, "SetExpiry requires an existing key");
  if (!info) return;
  const bool was_inline = FitsInEntry(*info);
  PINKV_CHECK(info->field_deadlines.empty() || entry_.is_aborted,
              "SetExpiry requires a key without field deadlines");
  info->expiry = expiry;
  if (is_annotated_) [[unlikely]] {
    GetAnnotator().AnnotateExpiry(PrepareWrite(key.name.size()), key.name, *info);
  }
  info->expiry = store_.core_.expiry_state.EncodeDeadline(entry_.slot, expiry);
  // A deadline after the year 2109 triples the key's memory.
  adds_data_ |= was_inline && !FitsInEntry(*info);
  PrepareWrite().AddExpiry(entry_.slot, key.digest, *info);
  RecordWrite(ObjectId::ForKey(entry_.slot, key.digest));
}

void Transaction::RenameCollection(const Key& source, const Key& destination, const KeyInfo& info) {
  WriteDelete(source, AnnotationKind::kRenamed);
  Put(destination, info, {});
}

void Transaction::WriteDelete(const Key& key, AnnotationKind kind) {
  if (is_annotated_) [[unlikely]] {
    GetAnnotator().AnnotateDelete(PrepareWrite(key.name.size()), key.name,
                                  FindState(key.digest).value_or(KeyInfo{}).type, kind);
  }
  PrepareWrite().AddDelete(entry_.slot, key.digest);
  RecordWrite(ObjectId::ForKey(entry_.slot, key.digest));
}

void Transaction::AnnotatorDeleter::operator()(WriteAnnotator* annotator) const {
  delete annotator;
}

WriteAnnotator& Transaction::GetAnnotator() {
  if (!annotator_) annotator_.reset(new WriteAnnotator(entry_.slot));
  return *annotator_;
}

void Transaction::RecordMemberDetail(AnnotationKind kind, uint64_t number, std::string_view text) {
  GetAnnotator().RecordMemberDetail(kind, number, text);
}

Status Transaction::CheckNotFollowing() const {
  return store_.core_.sources.CheckNotFollowing(SlotSet(entry_.slot));
}

void Transaction::WriteSourcePosition(uint64_t sequence, std::string_view position) {
  PrepareWrite(position.size()).AddSourcePosition({entry_.slot, sequence, position});
  source_sequence_ = sequence;
}

void Transaction::RequireFormatLevel5() {
  if (!store_.context().is_format_level_5_enabled) entry_.is_aborted = lacks_format_level_5_ = true;
}

CollectionId Transaction::CreateCollection() {
  const CollectionId collection{std::max<uint64_t>(runtime().GetRandom(), 1)};
  if (is_annotated_) GetAnnotator().RecordNewCollection(collection);
  return collection;
}

CollectionKey Transaction::OpenCollection(CollectionId collection) {
  const CollectionKey key{entry_.slot, collection};
  ++store_.context().counters.lookup_count;
  if (store_.is_writing() &&
      (store_.core_.has_partial_batch || range_index().HasStagedRecords(key))) {
    required_address_ = store_.GetPendingEnd();
  }
  return key;
}

void Transaction::WriteField(CollectionId collection, std::string_view field, bool existed,
                             std::optional<std::string_view> value) {
  WriteMember(FieldRecord{entry_.slot, collection, field, existed, value},
              field.size() + value.value_or("").size(), value.has_value());
}

void Transaction::WriteScore(CollectionId collection, std::string_view member,
                             std::optional<double> old_score, std::optional<double> new_score) {
  WriteMember(ScoreRecord{entry_.slot, collection, member, old_score, new_score}, member.size(),
              new_score.has_value());
}

void Transaction::WriteEntry(CollectionId collection, KeySpaceId space, std::string_view key,
                             bool existed, std::optional<std::string_view> value) {
  const MemberRecord record{entry_.slot, collection, space, key, existed, value};
  const size_t value_size = value.value_or("").size();
  // Such a record would stop every copy of the shard once it is committed.
  PINKV_CHECK(collection != CollectionId{} && IsValidKeySpace(space) && IsApplicable(record) &&
                  (HasValues(space) || value_size == 0),
              "invalid entry: collection={} space={} key_size={} value_size={}", collection,
              std::to_underlying(space), key.size(), value_size);
  RequireFormatLevel5();
  WriteMember(record, key.size() + value_size, value.has_value());
}

void Transaction::WriteTombstone(CollectionId collection, KeySpaceId space, std::string_view begin,
                                 std::optional<std::string_view> end, uint64_t key_count) {
  RequireFormatLevel5();
  WriteMember(RangeTombstoneRecord{entry_.slot, collection, space, begin, end, key_count},
              begin.size() + end.value_or("").size(), /*adds_data=*/false);
}

bool Transaction::IsSpillDue(CollectionId collection) const {
  if (!writes_ || writes_->staged_runs().empty()) return false;
  const StagedRun& run = writes_->staged_runs().back();
  return run.collection == collection && writes_->records().size() - run.offset >= kSpillBytes;
}

bool Transaction::IsFinalSpillDue(CollectionId collection) const {
  return writes_ && writes_->staged_runs().size() > 1 &&
         writes_->staged_runs().back().collection == collection;
}

Task<Status> Transaction::SpillNewCollection(CollectionId collection) {
  // With few batches in flight, other writers neither queue for long nor meet an overload.
  while (true) {
    CO_RETURN_IF_ERROR(CheckCanCommit());
    CO_RETURN_IF_ERROR(store_.resources_.CheckWrite(is_removing_by_copy_ ? WriteKind::kUpdate
                                                                         : WriteKind::kGrowth));
    if (store_.applied().address + kMaxUnappliedBytesBeforeSpill >= spill_end_ &&
        !store_.throttle().IsSpillDelayed() && !range_index().IsNearlyOverloaded()) {
      break;
    }
    co_await store_.progress().WaitFor(kSpillPollInterval);
  }
  LogWriter& writer = store_.writer_;
  staged_record_bytes_ -= std::min<uint64_t>(
      staged_record_bytes_, writes_->records().size() - writes_->staged_runs().back().offset);
  std::unique_ptr<WriteSet> spilled = writer.AcquireWriteSet();
  if (std::exchange(anchored_collection_, collection) == collection) {
    writes_->MoveLastRun(*spilled);
  } else {
    CO_RETURN_IF_ERROR(MoveFirstRun(collection, *spilled));
  }
  if (staging_reservation_ != nullptr &&
      !staging_reservation_->Covers(kMaxSpillingStagingBytes + 1)) {
    staging_reservation_->Release();
  }
  store_.throttle().RecordSpill(spilled->records().size());
  if (annotator_) annotator_->RecordSpill(collection, store_.GetPendingEnd());
  spill_end_ = writer.AddWrites(entry_.slot, *spilled);
  writer.RecycleWriteSet(std::move(spilled));
  runtime().ReachProbe("store.collection_spilled");
  co_return {};
}

// The anchor precedes the members in the log. Commit deletes it, and so does active expiry after a
// rollback, a restart, a failover or a handoff. Its name is random, so no client uses it.
Status Transaction::MoveFirstRun(CollectionId collection, WriteSet& spilled) {
  const std::string name = fmt::format("pinkv-anchor:{:016x}", collection.value);
  ASSIGN_OR_RETURN(const Key anchor, AddKey(name));
  spilled.AddPut({entry_.slot, name, ValueType::kString, kAnchorExpiry, collection, {}},
                 anchor.digest);
  writes_->MoveLastRun(spilled);
  WriteDelete(anchor, AnnotationKind::kInternal);
  return {};
}

Status Transaction::CheckCanCommit() const {
  RETURN_IF_ERROR(CheckNotAborted());
  if (effect_bytes_ > kMaxEffectBytes) [[unlikely]] {
    return MakeError(ErrorCode::kLimitExceeded,
                     "the transaction's messages and keyspace events exceed {} bytes",
                     kMaxEffectBytes);
  }
  return IsTooLarge() ? MakeSizeError() : Status();
}

Status Transaction::CheckNotAborted() const {
  if (entry_.is_aborted) [[unlikely]] {
    if (has_found_uncertain_key_) return MakeUncertainKeyError(entry_.slot);
    if (writes_ && is_following_ && !is_from_source_) RETURN_IF_ERROR(CheckNotFollowing());
    if (lacks_format_level_5_) {
      return MakeError(ErrorCode::kUnsupportedVersion,
                       "the write needs format level 5; finish the upgrade of all nodes first");
    }
    return MakeError(ErrorCode::kUnavailable,
                     "a role change, a handoff or a key's expiry aborted the request on slot {}",
                     entry_.slot);
  }
  if (HasTimeConflict()) [[unlikely]] {
    return MakeError(ErrorCode::kUnavailable,
                     "another request used an undeclared key after the time of the script");
  }
  return {};
}

uint64_t Transaction::EstimateStagedBytes() const {
  return writes_ ? EstimateStagingBytes(writes_->member_record_count(), staged_record_bytes_) : 0;
}

Status Transaction::MakeSizeError() const {
  RETURN_IF_ERROR(CheckMemberChangeCount(writes_->member_record_count()));
  if (refused_staging_bytes_ > 0) {
    return MakeError(ErrorCode::kUnavailable, "no permit is free for {} bytes of staged members",
                     refused_staging_bytes_);
  }
  if (is_staged_memory_revoked_) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "the transaction was rolled back, because its {} changed members stopped the "
                     "shard's other writes; split it",
                     writes_->member_record_count());
  }
  if (lacks_write_memory_) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "the writes of the node's running transactions exceed {} bytes",
                     write_reservation_->quota().limit_bytes());
  }
  return MakeError(ErrorCode::kLimitExceeded, "the transaction's writes exceed {} bytes",
                   kMaxTransactionBytes);
}

void Transaction::Start() {
  entry_.now = store_.writer_.time();
  store_.transactions_.Start(entry_);
  is_following_ = store_.core_.sources.IsFollowing(entry_.slot);
  is_time_outdated_ = !store_.is_writing() && store_.core_.keys->CountExpiringKeys() == 0;
  if (!store_.is_writing()) return;
  is_annotated_ = store_.context().is_log_annotated && entry_.mode == TransactionMode::kReadWrite;
  const ShardClock& clock = store_.clock();
  clock_stamp_ = clock.GetStamp();
  has_agreed_time_ = clock.is_confirmed();
  if (!clock.is_confirmed()) [[unlikely]] {
    time_state_ = TimeState::kUnconfirmed;
    max_time_ = clock.GetMaxTime().value_or(kMaxUnixMillis);
  } else if (clock.is_provisional()) [[unlikely]] {
    time_state_ = TimeState::kProvisional;
    clock_step_count_ = clock.step_count();
  }
}

// Rolls back the writes that Commit has not taken.
void Transaction::End() {
  if (writes_) {
    for (const StagedRun& run : writes_->staged_runs()) {
      range_index().Unstage({entry_.slot, run.collection}, run.record_count);
    }
    store_.writer_.RecycleWriteSet(std::move(writes_));
  }
  if (write_reservation_) write_reservation_->Resize(0);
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
  ++store_.context().counters.lookup_count;
  read_digest_ = key.digest;
  read_size_ = value.size();
  return value;
}

WriteSet& Transaction::PrepareWrite(size_t payload_bytes) {
  if (!writes_) {
    PINKV_CHECK(entry_.is_linked() && entry_.mode == TransactionMode::kReadWrite,
                "a write requires a running read-write transaction");
    writes_ = store_.writer_.AcquireWriteSet();
    entry_.is_aborted |= !store_.is_writing() || is_following_ != is_from_source_;
  }
  if (write_reservation_ && !IsTooLarge()) {
    // Past kMaxTransactionBytes the transaction fails with that limit's error.
    const uint64_t record_bytes =
        std::min<uint64_t>(writes_->records().size() + payload_bytes, kMaxTransactionBytes);
    const size_t record_count = writes_->key_writes().size() + writes_->member_record_count();
    const uint64_t total_bytes = record_bytes + record_count * kBookkeepingBytesPerRecord;
    // Room for kMaxTransactionBytes admits a transaction, however many records it has.
    lacks_write_memory_ = !write_reservation_->TryResize(
        total_bytes, total_bytes - std::min(total_bytes, kMaxTransactionBytes));
  }
  return *writes_;
}

template <typename T>
void Transaction::WriteMember(const T& record, size_t payload_bytes, bool adds_data) {
  WriteSet& writes = PrepareWrite(payload_bytes);
  GrowStagingReservation(payload_bytes);
  // Staged records are shared, and on a replica the transaction holds no exclusive lock.
  if (entry_.is_aborted || IsTooLarge()) return;
  adds_data_ |= adds_data && !is_removing_by_copy_;
  // Staging comes first: adding the record invalidates views into the write set.
  range_index().Stage(record);
  const size_t previous_bytes = writes.records().size();
  writes.AddMemberRecord(record);
  if (annotator_) [[unlikely]]
    annotator_->AnnotateMember(writes, previous_bytes, record.collection);
  RecordWrite(ObjectId::ForCollection(entry_.slot, record.collection));
  staged_record_bytes_ += writes.records().size() - previous_bytes;
}

void Transaction::GrowStagingReservation(size_t payload_bytes) {
  if (staging_reservation_ == nullptr || entry_.is_aborted || IsTooLarge()) return;
  const uint64_t size_bytes = EstimateStagingBytes(writes_->member_record_count() + 1,
                                                   staged_record_bytes_ + payload_bytes);
  const uint64_t max_unreserved_bytes =
      anchored_collection_.value != 0 ? kMaxSpillingStagingBytes : kMaxUnpredictedStagingBytes;
  if (size_bytes > max_unreserved_bytes && !staging_reservation_->TryResize(size_bytes)) {
    refused_staging_bytes_ = size_bytes;
  }
}

void Transaction::AnnounceWrites() {
  const auto announce_write = [this](ObjectId id) {
    store_.watches_.MarkModified(id);
    store_.transactions_.RecordWrite(id);
  };
  for (const KeyWrite& write : writes_->key_writes()) {
    announce_write(ObjectId::ForKey(entry_.slot, write.digest));
  }
  for (const StagedRun& run : writes_->staged_runs()) {
    announce_write(ObjectId::ForCollection(entry_.slot, run.collection));
  }
}

}  // namespace pinkv
