// A store's logical content by log address, for restoring damaged data on this or another copy.
//
// All copies apply the same committed log. Two records of a key are therefore equal if the address
// intervals in which they are current overlap, whatever files hold them.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/keys/key_index.h"
#include "storage/keys/value_cache.h"
#include "storage/log/repair_source.h"
#include "storage/range/page_reader.h"
#include "storage/store/store.h"

namespace pinkv {

struct StoreCore;

// Names the record that a key has at every applied address in [first, last].
struct RecordAddress {
  SlotId slot;
  KeyDigest digest;
  LogAddress first;
  LogAddress last;
};

struct VersionedPage {
  MemberPage page;
  LogAddress address;  // The page shows the state at this applied address.
};

// Part of a value cache.
struct CachePage {
  struct Item {
    SlotId slot;
    std::string key;
    std::string value;
    int level = 0;  // See AccessClock.
  };

  EpochHistory history;  // The items are current at its end.
  std::vector<Item> items;
  bool are_frequent_items_left = false;
  bool is_last = false;
};

// Requires StorageContext::repair. Methods fail with kUnavailable unless the store is complete.
class StoreRepair {
 public:
  explicit StoreRepair(Store& store);

  // Fails with kNotFound if the key does not exist.
  Result<RecordAddress> LocateRecord(SlotId slot, const KeyDigest& digest) const;
  // Both return an encoded PutRecord without an expiry.
  std::optional<std::string> ReadCachedRecord(SlotId slot, const KeyDigest& digest);
  // Waits until address.first is applied. Fails with kNotFound unless this copy can tell that it
  // has exactly that record, and with a media error or kDataLoss if it cannot read it.
  Task<Result<std::string>> ReadRecord(RecordAddress address,
                                       ReadScope scope = ReadScope::kThisCopy);

  // Returns about `max_bytes` of items, none of them larger.
  Task<Result<CachePage>> ReadCachePage(ValueCache::ScanCursor& cursor, size_t max_bytes);
  // Waits until the page's address is applied, and caches the items whose keys have not changed
  // since. Returns false once the cache is full.
  Task<Result<bool>> AdoptCachePage(const CachePage& page);

  // Follows a read for another copy, whose applied log has `history`. Fails with kConflict if the
  // result may come from a different log.
  Status CheckSameLog(const EpochHistory& history) const;

  // Waits until `minimum_address` is applied.
  Task<Result<VersionedPage>> ReadMembers(MemberInterval interval, LogAddress minimum_address,
                                          range::BlockCheck check);
  // Brings other copies' pages to the address that is applied when the task ends.
  Task<Status> AdvancePages(std::span<VersionedPage> pages);
  Task<Result<MemberCandidates>> ReadCandidates(MemberInterval interval);
  // Applied batches only. Unlike Store::ReadBatches, an error does not stop the copy.
  Task<Result<Buffer>> ReadBatches(LogAddress address, uint64_t max_bytes);

  // Called repeatedly while a file is damaged. Starts the rewrites that are due, and then the
  // checkpoint that releases the file. Returns false if no repair is left: the damaged files
  // have been replaced, and only a lease, a reader or an import keeps them.
  bool StartRepairs();
  // The files of the current checkpoint without a salt, or with a run version that is no longer
  // written. Empty unless the store is complete.
  std::vector<FileRef> ListOlderFormatFiles() const;
  // Asks the other copies for all lost data, and starts to restore what they have.
  Task<LossAudit> AuditLosses();
  // Rewrites a damaged manifest or import table from memory.
  Task<> ScrubStateFiles();
  // If the log that a recovery reads is damaged, moves the cut into a new segment.
  Task<> ScrubLog();

 private:
  // Also waits for the end of a partial batch.
  Task<Status> WaitUntilApplied(LogAddress address);
  // Brings `versioned` to the address that is applied when the task ends.
  Task<Status> AdvancePage(VersionedPage& versioned);
  Task<Status> MoveCutToNewSegment();

  StoreImpl& store_;
  StoreCore& core_;
};

}  // namespace pinkv
