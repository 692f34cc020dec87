// A stream within one command: its entries and its metadata. See docs/formats/streams.md.
//
// Invariants:
//   - A stream is always in the range index, and has its metadata entry even if it is empty.
//   - No entry's ID is above the metadata's last ID.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/serialization.h"
#include "server/commands/key_space.h"
#include "server/commands/stream_id.h"

namespace pinkv {

// The numbers are stored.
struct StreamSpace {
  static constexpr KeySpaceId kEntries{4};
  static constexpr KeySpaceId kMetadata{6};
  static constexpr KeySpaceId kGroups{8};
  static constexpr KeySpaceId kConsumers{10};
  static constexpr KeySpaceId kPending{12};
  static constexpr KeySpaceId kPendingByConsumer{13};
};

// Scanning this many entries, or parsing as many IDs, takes as long as an iteration of PaceLoop.
inline constexpr uint64_t kScannedEntriesPerIteration = 16;

// What one node of a Valkey stream holds by default. DUMP and approximate trimming follow it.
inline constexpr uint64_t kStreamNodeEntryCount = 100;
inline constexpr uint64_t kStreamNodeBytes = 4096;

// Stored in the encoding of base/serialization.h.
struct StreamMetadata {
  StreamId last_id;
  StreamId max_deleted_id;        // By XDEL. Trimming does not change it.
  uint64_t added_count = 0;       // Of all entries ever added.
  uint64_t last_number = 0;       // Of the newest group or consumer.
  uint64_t last_entry_bytes = 0;  // Of the encoded fields. For approximate trimming.
};

// The fields of an entry are encoded as a varint count of strings, and the length-prefixed strings:
// each name, followed by its value.
struct StreamEntry {
  StreamId id;
  std::string_view fields;
};

// Fails with kLimitExceeded if the encoded fields exceed kMaxValueBytes.
Status CheckStreamEntrySize(uint64_t field_bytes);
// The reply for one entry.
void WriteStreamEntry(ReplyWriter& reply, const StreamEntry& entry);

// The number of `arguments` before the first that ParseStreamId refuses.
Task<Result<size_t>> CountLeadingStreamIds(CommandContext& context, Arguments arguments);
// Fails with the error of ParseStreamId.
Task<Status> CheckStreamIds(CommandContext& context, Arguments arguments);

// A queue must be able to drain on a full node. The writes of its consumers within this scope
// therefore count as a removal, which copies no member.
class DrainingScope {
 public:
  explicit DrainingScope(Transaction& transaction) : transaction_(transaction) {
    transaction.BeginRemovalByCopy(/*member_count=*/0);
  }
  DrainingScope(const DrainingScope&) = delete;
  DrainingScope& operator=(const DrainingScope&) = delete;
  ~DrainingScope() { transaction_.EndRemovalByCopy(); }

 private:
  Transaction& transaction_;
};

class Stream {
 public:
  // The entry is valid during the call, which must not write. Returning false ends the scan.
  using Visitor = absl::FunctionRef<bool(const StreamEntry&)>;

  Stream(Transaction& transaction, const Key& key) : transaction_(transaction), key_(key) {}

  // Fails with WRONGTYPE for a key of another type. Reads no disk.
  Status Open();
  // Open, followed by the read of the metadata if the key exists.
  Task<Status> OpenWithMetadata();
  // Starts an empty stream, with which Save replaces the key and its expiry.
  void Create();
  bool exists() const { return collection_.id.value != 0; }

  // The remaining methods require exists(), and those that use the metadata require it too.
  const StreamMetadata& metadata() const { return metadata_; }
  StreamMetadata& EditMetadata();
  // Logs the metadata if it was edited, and a new stream's key.
  void Save();

  Transaction& transaction() const { return transaction_; }
  CollectionId collection_id() const { return collection_.id; }
  KeySpaceView GetSpace(KeySpaceId space) const { return {transaction_, collection_, space}; }

  uint64_t CountEntries() const { return GetSpace(StreamSpace::kEntries).CountKeys(); }
  uint64_t CountGroups() const { return GetSpace(StreamSpace::kGroups).CountKeys(); }
  // Returns the encoded fields.
  Task<Result<std::optional<std::string>>> FindEntry(StreamId id) const;
  // Valid until the next write to the entries.
  Task<Result<KeySelection>> SelectEntries(StreamIdRange ids) const;
  // Visits the first `max_count` selected entries in `direction`.
  Task<Status> ScanEntries(KeySelection selection, Direction direction, uint64_t max_count,
                           Visitor visit) const;
  // Writes those entries as an array.
  Task<Status> WriteEntries(ReplyWriter& reply, KeySelection selection, Direction direction,
                            uint64_t max_count) const;
  // The ID with which a scan in `direction` starts, or kMinStreamId if there is no entry.
  Task<Result<StreamId>> ReadEdgeId(Direction direction) const;

  // Requires an ID above the last one. Fails with kDataLoss if that is in a lost interval.
  Status Append(const StreamEntry& entry);
  // Requires an entry with that ID.
  void Remove(StreamId id);

 private:
  Transaction& transaction_;
  const Key& key_;
  CollectionKey collection_;
  StreamMetadata metadata_;
  bool is_new_ = false;
  bool is_metadata_modified_ = false;
};

// Decodes a value that the stream's invariants guarantee. Only an aborted transaction, or a stream
// that a salvage has left incomplete, can lack it.
template <typename T>
Result<T> DecodeRequiredValue(const Transaction& transaction,
                              const std::optional<std::string>& value) {
  if (value) return Decode<T>(*value);
  RETURN_IF_ERROR(transaction.CheckCanCommit());
  return MakeError(ErrorCode::kDataLoss, "the stream lacks a part of its state");
}

}  // namespace pinkv
