// The key spaces of lists and streams: counted, ordered by bytes, and opaque to the store.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "server/commands/command.h"
#include "server/commands/rank_range.h"
#include "server/commands/ready_or_task.h"
#include "storage/range/key_interval.h"

namespace pinkv {

class MemberList;

inline bool HasOpaqueKeySpaces(ValueType type) {
  return GetTypeDescriptor(type).UsesKeySpace(kFirstOpaqueKeySpace);
}

// Adjacent keys of one key space. It is valid until the next write to that space.
struct KeySelection {
  RankRange ranks;
  // If known: any keys that have ranks.begin and ranks.end keys below them.
  std::optional<std::string> begin_key{};
  std::optional<std::string> end_key{};
};

// One key space of a collection within one transaction. Its queries see the transaction's writes.
// Keys are not empty, and values are empty unless HasValues(space).
class KeySpaceView {
 public:
  // The views are valid during the call, which must not write. Returning false ends the scan.
  using Visitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  // `collection` is a result of Transaction::OpenCollection.
  KeySpaceView(Transaction& transaction, CollectionKey collection, KeySpaceId space)
      : transaction_(transaction), space_{collection, space} {}

  // Reads no disk.
  uint64_t CountKeys() const;
  // The first key in `direction`, if that needs no scan. Valid until the next other call.
  std::optional<std::string_view> FindCachedEndKey(Direction direction) const;
  // Requires a space with values.
  Task<Result<std::optional<std::string>>> Find(std::string_view key) const;
  Task<Result<uint64_t>> CountBelow(std::string_view key) const;
  // Requires range.end <= CountKeys(). A long scan yields to the event loop. `start` is any key
  // with its CountBelow; at the scan's first rank it saves a seek.
  ReadyOrTask<Status> ScanRanks(RankRange range, Direction direction, Visitor visit,
                                std::optional<range::RankedKey> start = {}) const;
  // An end of `keys` that is unbounded costs no query.
  Task<Result<KeySelection>> Select(range::KeyInterval keys) const;
  // Visits the first `max_count` selected keys in `direction`.
  ReadyOrTask<Status> ScanSelection(KeySelection selection, Direction direction, uint64_t max_count,
                                    Visitor visit) const;
  // Adds a bounded number of the lowest entries of a nonempty `range` to the empty `batch`, with
  // their keys as names, and drops their ranks from `range`.
  Task<Status> ReadBatch(RankRange& range, MemberList& batch) const;

  // Precedes an insertion that follows no lookup of `key`. Fails with kDataLoss inside a lost
  // interval, where no scan could read the key.
  Status CheckInsertion(std::string_view key) const;
  // Insert requires that `key` is absent, and Update and Remove that it is present.
  void Insert(std::string_view key, std::string_view value = {});
  void Update(std::string_view key, std::string_view value);
  void Remove(std::string_view key);
  void Write(std::string_view key, bool exists, std::string_view value);
  // Usually by one range tombstone, which takes constant time and log space.
  Task<Status> RemoveRanks(CommandContext& context, RankRange range);

 private:
  Transaction& transaction_;
  range::KeySpace space_;
};

// For a new collection, while the transaction writes nothing else. Awaiting it after each write
// bounds the memory that the entries take. The last call, before the key's Put, has `is_last`.
ReadyOrTask<Status> SpillEntries(Transaction& transaction, CollectionId collection,
                                 bool is_last = false);

// Both take the `info` of a key whose type has only opaque key spaces, and that has a collection.
// Replaces `destination` with a copy of every key space, and with the same expiry.
Task<Status> CopyKeySpaces(CommandContext& context, KeyInfo info, const Key& destination);
// Extrapolates from the first `sample_count` entries of each key space. 0 means every entry.
Task<Result<uint64_t>> EstimateKeySpaceBytes(Transaction& transaction, KeyInfo info,
                                             uint64_t sample_count);

}  // namespace pinkv
