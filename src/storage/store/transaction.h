// One atomic unit of work on one slot: a command, a MULTI block or a script.
//
// A transaction sees committed state, the primary's uncommitted overlay and its own writes. It may
// suspend for disk reads; its keys are locked meanwhile, and other keys proceed. A transaction that
// never suspends takes no lock and allocates nothing. Destruction before Commit rolls it back.
//
// It sees the keys that were alive at its start, and may extend them although their deadlines pass
// meanwhile. A role change, a store failure, the loss of its slot or a reset of the shard's time
// aborts a suspended transaction. It can still be used safely, but its results are meaningless, and
// ReadValue, CheckCanCommit and Commit fail.
// Without an agreed time it can run, but commits only if its result does not depend on the time.
// A running transaction can delay a replica's log, so it must never wait for a client.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/memory_quota.h"
#include "storage/log/key_info.h"
#include "storage/store/commit_effect.h"
#include "storage/store/key_watch.h"
#include "storage/store/overlay.h"
#include "storage/store/store.h"
#include "storage/store/transaction_entry.h"
#include "storage/store/uncommitted_member_limiter.h"
#include "storage/store/write_kind.h"

namespace pinkv {

struct CollectionKey;
class KeyNameCache;
class RangeIndex;
class WriteAnnotator;

inline constexpr uint64_t kMaxKeyBytes = 64 * kKiB;
inline constexpr uint64_t kMaxValueBytes = 64 * kMiB;
inline constexpr uint64_t kMaxTransactionBytes = 192 * kMiB;
// Admits one message of the largest size.
inline constexpr uint64_t kMaxEffectBytes = kMaxValueBytes + kMiB;
// Bounds the memory of staged records, and the one step that rolls them back. Spilled ones are
// free.
inline constexpr uint64_t kMaxTransactionMemberCount = 128 * 1024;

// Fails with kLimitExceeded past kMaxTransactionMemberCount.
Status CheckMemberChangeCount(uint64_t member_count);

// The kDataLoss error of a request that depends on whether a key of kUncertainType exists.
std::unexpected<Error> MakeUncertainKeyError(SlotId slot);

// Computes the digest. Call it early for a batch of requests, and then Store::PrefetchKeys.
Key PrepareKey(Store& store, SlotId slot, std::string_view name);

enum class KeyPresence : uint8_t { kAbsent, kExpired, kAlive };

struct KeyState {
  KeyPresence presence = KeyPresence::kAbsent;
  CollectionId collection;
};

// What one command has written.
struct ObservedWrites {
  ObjectSet objects;
  bool has_expired_fields = false;  // Their removal is not in `objects`.
};

struct TransactionOutcome {
  // The reply may be sent once the store has applied this address.
  LogAddress required_address;
  // True if the transaction changed data.
  bool has_writes = false;
  // ShardClock::time_version at the start, or 0 if the result does not depend on the agreed time.
  uint64_t time_version = 0;
  UnixMillis valid_until = 0;  // The result is the same at any later time before this one.
};

// What the next attempt of a failed transaction needs.
struct RestartNeeds {
  // After a time conflict, or if AddKey has failed for lack of a lock: the keys to declare.
  std::vector<Key> keys;
  // It has used now(), and has added a key that another transaction used after that time.
  bool has_time_conflict = false;
  // It failed on a replica, because only the primary can tell whether its keys have expired, or
  // because it blocked the replica's log for too long.
  bool needs_primary = false;
  // It has met a hash with field deadlines, for which it must be a write with a clock check.
  bool needs_checked_write = false;
  uint64_t staging_bytes = 0;  // Unless 0, the size that its StagingReservation must cover.
};

class Transaction {
 public:
  // `keys` are all the keys that it may use, and outlive it. Read-only transactions share their
  // locks and must not write.
  Transaction(Store& store, SlotId slot, std::span<const Key> keys,
              TransactionMode mode = TransactionMode::kReadWrite)
      : store_(store.impl()), entry_(slot, keys, mode) {}
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  // Starts unless the slot is not kOwned, a key is locked or a vote on the time is running.
  // It also leaves keys that need VerifyKeyNames to Begin.
  bool TryBegin();
  // Waits for locks and holds, in arrival order. Fails with kUnavailable if the slot is not owned
  // or the vote is still running.
  // Then it calls VerifyKeyNames for the declared keys.
  Task<Status> Begin();

  // Adds the writes to the open batch and ends the transaction. After an error nothing was
  // executed: kUnavailable if it was aborted, used an unconfirmed time or wrote on a store that is
  // not writing, kLimitExceeded past kMaxTransactionBytes or the memory limit, kNoSpace if the disk
  // is full. Unless `clock_round` is 0, its writes and all later ones are logged only after that
  // round has checked its time; see clock_gate.h.
  Result<TransactionOutcome> Commit(uint64_t clock_round = 0);
  // True if the writes are so large that Commit would be a long step without PrepareLargeCommit, or
  // if the result depends on a time that the other machines must first confirm.
  bool NeedsCommitPreparation() const { return NeedsBatchMemory() || NeedsTimeConfirmation(); }
  Task<> PrepareLargeCommit();

  // From now on the writes are reserved in `quota`. If they do not fit, the transaction fails as it
  // does past kMaxTransactionBytes.
  void ChargeWritesTo(MemoryQuota& quota) { write_reservation_.emplace(quota); }
  // From now on `reservation` grows with the staged members. If it cannot, later writes are
  // ignored, and CheckCanCommit and Commit fail with kUnavailable.
  void ChargeStagingTo(StagingReservation& reservation) { staging_reservation_ = &reservation; }
  // Call it instead of a successful Commit.
  RestartNeeds GetRestartNeeds() const;

  // An effect is dropped with the transaction, unless it is taken after a successful Commit.
  // Once they hold more than kMaxEffectBytes, CheckCanCommit and Commit fail.
  void AddEffect(CommitEffect effect, uint64_t size_bytes = 0) {
    effect_bytes_ += size_bytes;
    if (effect_bytes_ <= kMaxEffectBytes) effects_.push_back(std::move(effect));
  }
  // Unless it is null, `writes` gets the keys and collections that are written from now on.
  void RecordWritesIn(ObservedWrites* writes) { observed_writes_ = writes; }
  // The removal of expired fields is between these calls, and is all that the command has done.
  void BeginFieldExpiry();
  void RecordFieldExpiry();
  bool has_effects() const { return !effects_.empty(); }
  std::vector<CommitEffect> TakeEffects() { return std::move(effects_); }

  SlotId slot() const { return entry_.slot; }
  // Announces calls of AddKey, so that the slot's keys are kept alive for them.
  void ExpectUndeclaredKeys();
  // Permits the use of `name`, a key of slot() that outlives the result. Fails with kUnavailable if
  // it conflicts with another transaction, or if one has seen it expire; the caller starts again.
  Result<Key> AddKey(std::string_view name);
  // Unless it is null, `observer` gets the key of each call of AddKey from now on, before its use.
  void ObserveAddedKeys(const std::function<void(const Key&)>* observer) {
    added_key_observer_ = observer;
  }
  // Whether one of `keys` has an ambiguous digest. Such a result of AddKey must pass VerifyKeyNames
  // before its use.
  bool HasAmbiguousDigest(std::span<const Key> keys) const;
  // Fails with kConflict if a stored key, or another one of the transaction, has the digest of one
  // of `keys`.
  Task<Status> VerifyKeyNames(std::span<const Key> keys);

  // Fixed at the start: the time that the primary would log, or a replica's logged time. A call
  // makes the result depend on the time.
  UnixMillis now() {
    PINKV_CHECK(may_read_time_, "a write that reads the time needs CommandTrait::kUsesTime");
    depends_on_time_ = true;
    return entry_.now;
  }
  // A new deadline up to this time has passed. It is now(), unless the slot follows a source.
  UnixMillis GetExpiryTime() { return is_following_ ? kAnchorExpiry : now(); }
  // The memory of its staged members.
  uint64_t EstimateStagedBytes() const;
  // Makes it fail like one that is too large, because those members delay other writers.
  void RevokeStagedMemory() { is_staged_memory_revoked_ = true; }
  // For a client's request. Begin then fails with kTimeout instead of joining a long queue for a
  // lock, or waiting in one for kLockTimeout.
  void LimitLockWait() { entry_.is_lock_wait_limited = true; }
  // For a write whose time no other machine will check. A call of now() is then a bug.
  void ForbidReadingTime() { may_read_time_ = false; }
  // Whether a client's transaction must be committed with a clock round.
  bool NeedsClockCheck() const {
    return may_read_time_ && entry_.mode == TransactionMode::kReadWrite;
  }
  // The ShardClock::time_version at its start on a primary.
  uint64_t time_version() const { return clock_stamp_.time_version; }
  // now(), unless that is unconfirmed or outdated. Unlike now(), it cannot make Commit fail.
  std::optional<UnixMillis> FindStartTime() const {
    if (is_time_outdated_ || time_state_ == TimeState::kUnconfirmed) return std::nullopt;
    return entry_.now;
  }
  // The agreed time, for a result that only shows it, such as an idle time. Without one, Commit
  // fails, and a replica's next attempt needs the primary.
  UnixMillis ReadDisplayTime();
  Runtime& runtime() const;
  // True if a key of `watch` was written or has expired since it was added, or if the copy's role
  // or the key's slot changed. Only the keys of this transaction stay unmodified until Commit.
  bool IsModified(const KeyWatch& watch);
  // Whether the slot has any. See LoggedWatchTable.
  bool HasLoggedWatches() const;
  // Whether one of them includes `digest`, has been modified, and may be the lost watch of the
  // block of `origin`. Call it before the first write to that key. It skips the watches whose
  // numbers are in `checked_watches`, and adds those that it checks.
  bool HasModifiedAbandonedWatch(const BlockOrigin& origin, const KeyDigest& digest,
                                 std::set<uint64_t>& checked_watches);

  // ---- Slots that follow an outside source. See SourceTable.

  // Then a write makes CheckCanCommit and Commit fail with the error of CheckNotFollowing.
  bool is_following() const { return is_following_; }
  Status CheckNotFollowing() const;
  // Permits writes, because they are the source's. Requires is_following().
  void MarkAsFromSource() { is_from_source_ = true; }
  // Follows the last write. An empty `position` keeps the slot's.
  void WriteSourcePosition(uint64_t sequence, std::string_view position);

  // ---- Keys. An expired key is absent. KeyInfo::expiry is a plain deadline here.

  // A key of kUncertainType makes CheckCanCommit and Commit fail with kDataLoss.
  std::optional<KeyInfo> Find(const Key& key);
  // Returns whether the key was known to exist. One of kUncertainType is deleted too.
  bool DeleteIfPresent(const Key& key);
  // Unlike Find, it does not make the result depend on the time, so no reply may depend on it.
  KeyState InspectKey(const Key& key);
  // Precedes any use of the fields of a hash with field deadlines. If it returns true, the caller
  // removes the due ones first: a field has expired only once its removal is logged. Fails with
  // kUnavailable if the transaction must start again for that.
  Result<bool> HasDueFields(const KeyInfo& info);
  // The string or inline collection of an existing key. Valid until the transaction next suspends
  // or writes; it may be passed to Put.
  Task<Result<std::string_view>> ReadValue(const Key& key);
  // The same without a coroutine; nullopt if ReadValue would read the disk or fail.
  std::optional<std::string_view> ReadCachedValue(const Key& key);
  // After ReadValue has failed with kDataLoss for an inline collection: its member count, if known.
  Task<Result<std::optional<uint64_t>>> ReadLostMemberCount(const Key& key);
  // Replaces the key without reading it. `value` is empty if info.collection is set. Below format
  // level 5, a key that needs it makes CheckCanCommit and Commit fail with kUnsupportedVersion.
  void Put(const Key& key, const KeyInfo& info, std::string_view value);
  // Both require an existing key, and the first one without field deadlines.
  void SetExpiry(const Key& key, UnixMillis expiry);
  void Delete(const Key& key) { WriteDelete(key, AnnotationKind::kDeleted); }
  // Moves the collection of `source`, whose `info` is a result of Find, to another key.
  void RenameCollection(const Key& source, const Key& destination, const KeyInfo& info);

  // An edit that leaves a longer string converts it to a PagedString.
  uint64_t max_unpaged_string_bytes() const;
  Semaphore& large_read_mutex();

  // ---- Collections in the range index

  // An id for a new, empty collection. Put a key that refers to it.
  CollectionId CreateCollection();
  // Declares that the transaction reads `collection`; pass the result to range_index() queries.
  CollectionKey OpenCollection(CollectionId collection);
  RangeIndex& range_index();
  // `existed` and `old_score` must be the current state. nullopt removes.
  void WriteField(CollectionId collection, std::string_view field, bool existed,
                  std::optional<std::string_view> value);
  void WriteScore(CollectionId collection, std::string_view member, std::optional<double> old_score,
                  std::optional<double> new_score);
  // The same for a key space above 1, whose secondary index the caller writes too. It needs format
  // level 5, as some keys do.
  void WriteEntry(CollectionId collection, KeySpaceId space, std::string_view key, bool existed,
                  std::optional<std::string_view> value);
  // Removes the `key_count` keys in [begin, end) of a key space, and if that is a secondary index,
  // their source entries. Requires RangeIndex::PrefersTombstone.
  void WriteTombstone(CollectionId collection, KeySpaceId space, std::string_view begin,
                      std::optional<std::string_view> end, uint64_t key_count);
  // Tells an archive's readers what the next of the four calls above means.
  void DescribeNextWrite(AnnotationKind kind, uint64_t number = 0, std::string_view text = {}) {
    if (is_annotated_) [[unlikely]]
      RecordMemberDetail(kind, number, text);
  }
  // Whether the latest writes are to `collection` and fill a batch.
  bool IsSpillDue(CollectionId collection) const;
  // Whether they are to `collection`, and follow the member writes of an earlier command.
  bool IsFinalSpillDue(CollectionId collection) const;
  // Logs those writes ahead of Commit. No key refers to `collection` yet, so nobody can see them,
  // and they are discarded unless the transaction commits. See journal/huge-collections.md.
  Task<Status> SpillNewCollection(CollectionId collection);
  // The writes between these calls replace a collection with `member_count` of its members. They
  // count as a removal, which a full node accepts, if there is memory for the temporary copy.
  void BeginRemovalByCopy(uint64_t member_count);
  void EndRemovalByCopy() { is_removing_by_copy_ = false; }
  // The error with which `byte_count` log bytes would be refused now. Requires CheckCanCommit to
  // pass.
  Status CheckWrite(WriteKind kind, uint64_t byte_count = 0) const;
  // Fails with kLimitExceeded once the writes exceed a transaction limit, and with kUnavailable
  // once the transaction must start again. Long loops must call it: later writes may be ignored.
  Status CheckCanCommit() const;

 private:
  // Of entry_.now. See ShardClock.
  enum class TimeState : uint8_t { kConfirmed, kProvisional, kUnconfirmed, kRejected };

  // Keeps WriteAnnotator out of this header.
  struct AnnotatorDeleter {
    void operator()(WriteAnnotator* annotator) const;
  };

  Status CheckNotAborted() const;
  // Requires IsTooLarge().
  Status MakeSizeError() const;
  bool HasTimeConflict() const {
    return entry_.script && depends_on_time_ && entry_.script->follows_later_transaction;
  }
  bool NeedsBatchMemory() const {
    return writes_ &&
           writes_->records().size() >= std::max(kMinPrefaultedBytes, batch_memory_.size());
  }
  bool NeedsTimeConfirmation() const {
    return depends_on_time_ &&
           (time_state_ == TimeState::kUnconfirmed || time_state_ == TimeState::kProvisional);
  }
  // Returns false if there is neither an agreed time nor an upper bound for it.
  bool UpdateTime();
  bool ConflictsByExpiry(const Key& key, const KeyInfo& info);
  void RecordExpiredKey(const Key& key, UnixMillis stored_expiry);
  std::optional<KeyInfo> FindUnexpired(const Key& key);
  Task<Status> VerifyStoredName(const Key& key);
  void Start();
  void End();
  bool IsTooLarge() const {
    return writes_ &&
           (lacks_write_memory_ || is_staged_memory_revoked_ || refused_staging_bytes_ > 0 ||
            writes_->records().size() > kMaxTransactionBytes ||
            writes_->member_record_count() > kMaxTransactionMemberCount);
  }
  Status MoveFirstRun(CollectionId collection, WriteSet& spilled);
  // The key's state, expired or not.
  std::optional<KeyInfo> FindState(const KeyDigest& digest);
  const Overlay::Entry* FindOverlayEntry(const KeyDigest& digest);
  std::optional<PutRecord> FindCachedRecord(const KeyDigest& digest);
  std::string_view TrackRead(const Key& key, std::string_view value);
  // Reserves the memory for one more record with `payload_bytes` of names and values.
  WriteSet& PrepareWrite(size_t payload_bytes = 0);
  // Aborts the transaction unless every node can read what it is about to write.
  void RequireFormatLevel5();
  template <typename T>
  void WriteMember(const T& record, size_t payload_bytes, bool adds_data);
  void GrowStagingReservation(size_t payload_bytes);
  void AnnounceWrites();
  void WriteDelete(const Key& key, AnnotationKind kind);
  WriteAnnotator& GetAnnotator();
  void RecordMemberDetail(AnnotationKind kind, uint64_t number, std::string_view text);
  void RecordWrite(ObjectId id) {
    if (observed_writes_ != nullptr) [[unlikely]]
      observed_writes_->objects.insert(id);
  }

  StoreImpl& store_;
  TransactionEntry entry_;
  Buffer batch_memory_;
  std::unique_ptr<WriteSet> writes_;                             // Null until the first write.
  std::unique_ptr<WriteAnnotator, AnnotatorDeleter> annotator_;  // Null until it has work.
  std::optional<MemoryReservation> write_reservation_;
  StagingReservation* staging_reservation_ = nullptr;
  uint64_t staged_record_bytes_ = 0;  // Of the member records in `writes_`.
  uint64_t refused_staging_bytes_ = 0;
  uint64_t source_sequence_ = 0;
  bool lacks_write_memory_ = false;
  bool is_staged_memory_revoked_ = false;
  bool lacks_format_level_5_ = false;
  bool needs_checked_write_ = false;
  bool has_found_uncertain_key_ = false;
  bool is_following_ = false;
  bool is_from_source_ = false;
  bool is_annotated_ = false;  // StorageContext::is_log_annotated at the start.
  bool adds_data_ = false;
  bool is_removing_by_copy_ = false;
  // On a replica without expiring keys, whose primary does not refresh the logged time.
  bool is_time_outdated_ = false;
  bool depends_on_time_ = false;
  bool may_read_time_ = true;
  UnixMillis min_deadline_ = kMaxUnixMillis;  // Of the keys that it treated as alive.
  TimeState time_state_ = TimeState::kConfirmed;
  UnixMillis max_time_ = 0;           // If unconfirmed: no later deadline had passed at the start.
  uint64_t clock_step_count_ = 0;     // If provisional: ShardClock::step_count at the start.
  ShardClock::Stamp clock_stamp_;     // At the start, on a primary.
  bool has_agreed_time_ = false;      // The same.
  CollectionId anchored_collection_;  // The last one that was spilled.
  LogAddress spill_end_;
  LogAddress required_address_;
  UnixMillis required_time_ = 0;  // The latest expiry of a key that it treated as absent.
  // The last value read. Replacing it with a shorter one does not count as adding data.
  KeyDigest read_digest_;
  size_t read_size_ = 0;
  Buffer read_storage_;
  std::vector<CommitEffect> effects_;
  uint64_t effect_bytes_ = 0;
  ObservedWrites* observed_writes_ = nullptr;
  const std::function<void(const Key&)>* added_key_observer_ = nullptr;
  // For each verified ambiguous digest, the unique digest of the only key that may use it.
  absl::flat_hash_map<KeyDigest, KeyDigest> verified_digests_;
};

struct ScannedKey {
  std::string name;
  ValueType type = ValueType::kString;
};

struct ScanPage {
  std::vector<ScannedKey> keys;
  uint64_t next_cursor = 0;  // 0 at the end.
};

// Returns about `count` committed keys of the owned slots among `slots`, from `cursor` (0 at the
// start). A cursor is valid on every copy of the shard. `names` reads ahead, and suits only a scan
// of all slots.
Task<Result<ScanPage>> ScanKeys(Store& store, SlotSet slots, uint64_t cursor, size_t count,
                                KeyNameCache* names = nullptr);

// The number of keys in the owned slots among `slots` at one applied address, without those that
// have expired by the logged time of the call. Fails with kUnavailable if a running write keeps the
// expiry of a key undecided, and with kDataLoss if a key has kUncertainType.
Task<Result<uint64_t>> CountLiveKeys(Store& store, SlotSet slots);

}  // namespace pinkv
