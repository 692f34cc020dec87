// The values of one key index: from the cache, from disk, or from another copy.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "storage/keys/cache_filler.h"
#include "storage/keys/key_index.h"
#include "storage/keys/peer_value_source.h"
#include "storage/keys/value_cache.h"

namespace pinkv {

// KeyIndex documents the methods that it forwards.
class ValueReader {
 public:
  ValueReader(KeySpace& space, RecordLog& log, const LogFlusher& flusher);

  ValueCache& cache() { return cache_; }

  void Prefetch(const KeyEntry& entry) const;
  std::optional<PutRecord> ReadCached(SlotId slot, const KeyDigest& digest);
  std::optional<std::string_view> FindCachedName(SlotId slot, const KeyDigest& digest) const;
  uint64_t GetUncachedSize(SlotId slot, const KeyDigest& digest) const;
  // The key's entry if its value is small and not cached, or else null.
  const KeyEntry* FindLoadableEntry(SlotId slot, const KeyDigest& digest) const;
  Task<Result<PutRecord>> Read(SlotId slot, KeyDigest digest, Buffer& storage, ReadScope scope);
  // Reads only the start of the key's record. False if that has another name or cannot be read.
  Task<bool> HasStoredName(SlotId slot, KeyDigest digest, std::string_view name);
  // The member count of an inline collection, from the index of its segment instead of its record.
  Task<std::optional<uint64_t>> ReadMemberCount(SlotId slot, KeyDigest digest);
  Semaphore& large_read_mutex() { return large_read_mutex_; }

  // One of these is called whenever the value of `entry` changes, and before `entry` is erased.
  void HandlePut(KeyEntry& entry, const PutRecord& record);
  void HandleDelete(KeyEntry& entry);

 private:
  friend class ValueLoader;

  // A local read is late after this time, and again after each doubling of it.
  static constexpr Duration kHedgeDelay = 4ms;
  // Bounds the buffers of local reads that outlive their callers.
  static constexpr size_t kMaxHedgedReadCount = 1024;

  // One version of a key, and where it is on this copy's disk.
  struct StoredRecord {
    SlotId slot;
    KeyEntry entry;
    SectionFileRef file;  // Null if the record is in the log.
    LogAddress address;   // Otherwise unused.
    bool verifies_chunk = true;
  };

  struct HedgedRead : PeerRead {
    using PeerRead::PeerRead;

    std::optional<Result<PutRecord>> local_result;
    Buffer local_storage;
  };

  // Tells the node's ReadLoadMeter that a local read lasts from its construction to its
  // destruction.
  class MeteredRead {
   public:
    MeteredRead(ValueReader& reader, const StoredRecord& stored);
    MeteredRead(const MeteredRead&) = delete;
    MeteredRead& operator=(const MeteredRead&) = delete;
    ~MeteredRead();

   private:
    Runtime& runtime_;
    ReadLoadMeter* meter_ = nullptr;
    MonotonicTime start_time_ = runtime_.Now();
  };

  void CountColdRead(const KeyEntry& entry);
  StoredRecord LocateRecord(SlotId slot, const KeyEntry& entry) const;
  // The key's entry, unless its record has been replaced or moved since LocateRecord.
  KeyEntry* FindUnchangedEntry(const StoredRecord& stored) const;
  bool NeedsDiskRead(const StoredRecord& stored) const;
  // Caches `record`, or replaces its error by another source's record if `scope` allows that.
  Task<Result<PutRecord>> FinishRead(const StoredRecord& stored, Result<PutRecord> record,
                                     Buffer& storage, ReadScope scope,
                                     Semaphore::Permit large_read_permit);
  // Does nothing if the key has another record by now.
  void CacheRecord(const StoredRecord& stored, const PutRecord& record);
  Task<Result<PutRecord>> ReadFromDisk(const StoredRecord& stored, Buffer& storage);
  // CheckDigest that reports an error to the repair source or the store.
  Result<PutRecord> CheckLocalRecord(const StoredRecord& stored, Result<PutRecord> record);
  Task<Result<PutRecord>> ReadFromLog(const StoredRecord& stored, Buffer& storage);
  // For ReadScope::kProven and kUnverified, after ReadFromDisk has failed.
  Task<Result<PutRecord>> ReadFromDamagedChunk(const StoredRecord& stored, Buffer& storage,
                                               ReadScope scope);
  // Whether `scope` accepts the records with valid checksums of a wrong chunk of an unsalted file.
  Task<bool> IsDamagedChunkAcceptable(SectionFileRef file, uint64_t chunk_offset, ReadScope scope);
  // Fails unless `record` belongs to the key.
  Result<PutRecord> CheckDigest(const StoredRecord& stored, Result<PutRecord> record) const;
  bool HasPeers() const;
  // Asks another copy if its disk is less busy, and then returns the timeout for its reply.
  std::optional<Duration> OfferRead(const StoredRecord& stored,
                                    const std::shared_ptr<HedgedRead>& read);
  // Waits for the copy that OfferRead has asked, if it has returned a `timeout`. Then reads
  // locally. Returns nullopt if the record is replaced or moved before the local read starts.
  Task<std::optional<Result<PutRecord>>> ReadFromAnyDisk(const StoredRecord& stored,
                                                         std::shared_ptr<HedgedRead> read,
                                                         std::optional<Duration> timeout,
                                                         Buffer& storage);
  // Waits for the local result of `read`, and from `deadline` on asks other copies too. The result
  // is never nullopt.
  Task<std::optional<Result<PutRecord>>> WaitForFirstRecord(const StoredRecord& stored,
                                                            std::shared_ptr<HedgedRead> read,
                                                            MonotonicTime deadline,
                                                            Buffer& storage);
  Task<> RunLocalRead(StoredRecord stored, std::shared_ptr<HedgedRead> read);
  // Returns nullopt unless `encoded` is a record of the key.
  std::optional<PutRecord> DecodePeerRecord(std::string_view encoded, const KeyDigest& digest,
                                            Buffer& storage) const;
  bool IsRepairable(const Error& error) const;
  // Replaces `storage` only on success.
  Task<Result<PutRecord>> ReadFromOtherCopy(SlotId slot, KeyDigest digest, Buffer& storage);

  StorageContext& context_;
  KeySpace& space_;
  RecordLog& log_;
  const LogFlusher& flusher_;
  ValueCache cache_;
  CacheFiller filler_;
  // The last result of IsDamagedChunkAcceptable for each scope, by file and offset. A repair asks
  // for the records of a chunk one after another.
  std::map<ReadScope, std::pair<std::pair<FileId, uint64_t>, bool>> inspected_chunks_;
  size_t hedged_read_count_ = 0;  // The running calls of RunLocalRead.
  Semaphore large_read_mutex_;    // Bounds the memory of concurrent reads.
  TaskScope scope_;
};

}  // namespace pinkv
