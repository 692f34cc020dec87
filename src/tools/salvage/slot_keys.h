// What one copy tells about the keys of one slot.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/keys/value_segment.h"
#include "tools/salvage/merged_log.h"

namespace pinkv::salvage {

// The last state of a key that the copy shows.
struct KeyVersion {
  IndexEntry entry;                      // A put or a tombstone.
  const SectionFileRef* file = nullptr;  // Null for a record of the log.
  const PutRecord* logged = nullptr;
  uint64_t sequence = 0;  // Orders the versions of a slot, from 1.
};

// Reads the value segments of one copy.
class KeyReader {
 public:
  KeyReader(StorageContext& context, SalvageReport& report) : context_(context), report_(report) {}

  // Replaces the loaded slot.
  Task<> LoadSlot(const SlotHistory& history);

  // Null if the copy has no trace of the key.
  const KeyVersion* Find(const KeyDigest& digest) const;
  // In the order of their records on disk.
  std::vector<KeyDigest> ListKeys() const;
  // False if something unreadable may have replaced `version`, or created the key if that is null.
  bool IsFinal(const KeyVersion* version) const {
    return (version != nullptr ? version->sequence : 0) >= final_sequence_;
  }

  // The result is valid until the next call. If the record is damaged, `key` gets its name if that
  // is intact.
  Task<std::optional<PutRecord>> ReadPut(const KeyVersion& version, ChunkPolicy policy,
                                         std::optional<std::string>& key);

 private:
  using EntriesBySlot = std::map<SlotId, std::vector<IndexEntry>>;

  Task<> LoadFile(const SourceFile& file, SlotId slot);
  Task<Result<std::vector<IndexEntry>>> ReadIndex(const SectionFileRef& file, SlotId slot);
  Task<Status> VerifyChunks(const SectionFileRef& file, FileRange range, ChunkPolicy policy);
  // Finds the intact records in a part of `file` by their checksums.
  Task<EntriesBySlot> ScanRecords(const SectionFile& file, uint64_t offset, uint64_t size);
  void ApplyRecord(const Record& record);
  void ApplyVersion(KeyVersion version);
  // Only a rename gives `collection` to another key, so the previous owner was deleted, even if
  // its tombstone is unreadable.
  void SetCollectionOwner(CollectionId collection, const KeyDigest& digest);
  void MarkEarlierVersionsUncertain() { final_sequence_ = last_sequence_ + 1; }

  StorageContext& context_;
  SalvageReport& report_;
  absl::flat_hash_map<KeyDigest, KeyVersion> versions_;
  std::map<CollectionId, KeyDigest> collection_owners_;
  uint64_t last_sequence_ = 0;
  uint64_t final_sequence_ = 0;
  std::map<const SourceFile*, EntriesBySlot> scanned_files_;  // Those without a directory.
  ReadAheadBuffer buffer_;
  ChunkVerifier verifier_;
};

}  // namespace pinkv::salvage
