// The writes of one transaction, encoded as log records. Objects are reused between transactions.
#pragma once

#include <limits>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "storage/log/key_info.h"
#include "storage/log/record.h"
#include "storage/store/key.h"

namespace pinkv {

// The state of a key after one PutRecord, ExpiryRecord or DeleteRecord.
struct KeyWrite {
  static constexpr uint32_t kValueUnchanged = std::numeric_limits<uint32_t>::max();

  KeyDigest digest;
  uint32_t put_offset = kValueUnchanged;  // Of the key's latest PutRecord in the write set.
  std::optional<KeyInfo> info;            // nullopt if the key is deleted.
};

// Consecutive records that are staged for one collection.
struct StagedRun {
  CollectionId collection;
  size_t record_count = 0;
  size_t offset = 0;  // Of the first record.
};

class WriteSet {
 public:
  std::string_view records() const { return records_; }
  // One for each key record, in order.
  std::span<const KeyWrite> key_writes() const { return key_writes_; }
  std::span<const StagedRun> staged_runs() const { return staged_runs_; }
  size_t member_record_count() const { return member_record_count_; }

  // The latest write of a key, or null. Valid until the next write.
  const KeyWrite* FindKeyWrite(const KeyDigest& digest);

  // The views in a record may point into records().
  void AddPut(const PutRecord& record, const KeyDigest& digest);
  // `info` is the key's state with the new expiry.
  void AddExpiry(SlotId slot, const KeyDigest& digest, const KeyInfo& info);
  void AddDelete(SlotId slot, const KeyDigest& digest);
  void AddMemberRecord(const FieldRecord& record);
  void AddMemberRecord(const ScoreRecord& record);
  void AddMemberRecord(const MemberRecord& record);
  void AddMemberRecord(const RangeTombstoneRecord& record);
  // These change no data. Like key records, they must not follow a run that is moved later.
  void AddAnnotation(const AnnotationRecord& record) { EncodeRecord(record, record.text.size()); }
  void AddWatchRecord(const WatchRecord& record) { EncodeRecord(record, record.payload.size()); }
  void AddSourcePosition(const SourcePositionRecord& record) {
    EncodeRecord(record, record.position.size());
  }
  // Inserts encoded annotations before the last record, a member record that starts at `offset`.
  // They become a part of its run.
  void InsertAnnotations(size_t offset, std::string_view annotations) {
    records_.insert(offset, annotations);
  }
  // Moves the records of the last staged run, which no key record follows, to `destination`.
  void MoveLastRun(WriteSet& destination);

  // Afterwards only key_writes and Clear may be called.
  std::string TakeRecords() { return std::exchange(records_, {}); }
  // Empties the set. It keeps its memory unless that is large.
  void Clear();

 private:
  void EncodeRecord(const Record& record, size_t payload_bytes);
  void CountStagedRecord(CollectionId collection);

  std::string records_;
  std::vector<KeyWrite> key_writes_;
  std::vector<StagedRun> staged_runs_;
  size_t member_record_count_ = 0;
  // Index of each key's latest write among the first indexed_count_. Built on demand.
  absl::flat_hash_map<KeyDigest, size_t> key_index_;
  size_t indexed_count_ = 0;
};

// The PutRecord at `offset` of `records`, which this process encoded.
PutRecord ReadPutRecord(std::string_view records, size_t offset);

}  // namespace pinkv
