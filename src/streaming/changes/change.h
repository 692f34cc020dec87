// What a write did to one key, in terms that need no knowledge of the storage format.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/identifiers.h"
#include "base/result.h"
#include "runtime/async/task.h"
#include "server/commands/member.h"
#include "server/commands/stream_id.h"

namespace pinkv::changes {

// The comments name the members of Change that an operation uses.
enum class Operation : uint8_t {
  kSet,     // Replaces the key with a string `value`, or a small collection of `members`.
  kCreate,  // Replaces the key with an empty one, which changes with `is_fill` then fill.
  kDelete,
  kSetDeadline,  // Only `deadline` has changed.
  kRename,       // The key `value` replaces this one.

  kSetRange,  // Strings: `value` overwrites the bytes from `index` on.

  kAddMembers,     // Hashes, sets and sorted sets: `members`, with all of their state.
  kRemoveMembers,  // The names of `members`.
  kRemoveRanks,    // Sorted sets: `count` members from rank `index` on.

  // Lists. An element is the value of a member.
  kPushHead,        // Each of `members` in turn.
  kPushTail,        // The same.
  kPopHead,         // `count` elements.
  kPopTail,         // The same.
  kSetElement,      // `value` replaces the element at `index`.
  kInsertBefore,    // `value` gets `index`, beside the first element that equals `pivot`.
  kInsertAfter,     // The same.
  kRemoveElements,  // The first `count` that equal `value`, from the tail if `count` is negative.

  // Streams. All but the first four use `stream.group`.
  kAddEntry,        // `stream.id`, with the names and values of `members`.
  kDeleteEntry,     // `stream.id`.
  kTrimEntries,     // Those below `stream.id`, or all if that is kMinStreamId.
  kSetLastId,       // `stream.id`, `stream.max_deleted_id`, and `count` entries ever added.
  kCreateGroup,     // With the last delivered `stream.id`, and `count` read entries or -1.
  kSetGroup,        // The same.
  kDestroyGroup,    // With its consumers and pending entries.
  kCreateConsumer,  // `stream.consumer`.
  kDeleteConsumer,  // The same, with its pending entries.
  kSetPending,      // `stream.id`, `stream.consumer`, `stream.delivery_time` and `count`.
  kAcknowledge,     // `stream.id` is no longer pending.
};

struct StreamChange {
  StreamId id;
  StreamId max_deleted_id{};
  std::string_view group{};
  std::string_view consumer{};
  UnixMillis delivery_time = 0;
};

struct Change {
  Operation operation = Operation::kSet;
  SlotId slot;
  std::string_view key;
  ValueType type = ValueType::kString;
  UnixMillis deadline = kNoExpiry;  // Of the key, after the change.
  // Set between a kCreate and the end of that key's content. The key gets its deadline, if any,
  // from the kSetDeadline that follows.
  bool is_fill = false;
  bool is_expiry =
      false;  // No command has asked for it: the key or some of its fields have expired.

  std::string_view value;
  std::span<const CollectionMember> members;
  std::string_view pivot;
  uint64_t index = 0;
  int64_t count = 0;
  StreamChange stream;

  // In a shard's log, these identify the change: every reader computes the same.
  LogAddress address;
  uint64_t part = 0;  // Increases among the changes with one address.
};

// True if the result does not depend on the key's earlier content.
constexpr bool ReplacesKey(Operation operation) {
  return operation == Operation::kSet || operation == Operation::kCreate ||
         operation == Operation::kDelete;
}

class ChangeSink {
 public:
  virtual ~ChangeSink() = default;

  // The views in `change` are valid during the call.
  virtual void AddChange(const Change& change) = 0;
  // A producer awaits this after about every 256 KiB of a large collection. The changes so far may
  // be a part of a transaction.
  virtual Task<Status> WaitForCapacity() = 0;
};

}  // namespace pinkv::changes
