// What an AnnotationRecord says about the records after it. See docs/formats/annotations.md.
#pragma once

#include <cstdint>

namespace pinkv {

// The numbers are stored. A copy accepts every number.
enum class AnnotationKind : uint8_t {
  kInternal,  // The next record changes nothing that a client can see.

  // Before a key record. `text` is a key's name.
  kDeleted,
  kExpired,  // Also before the put of a small hash that has only lost expired fields.
  kDeadlineChanged,
  kRenamed,  // Before the deletion of that key, and the put that takes over its collection.
  kCreated,  // The put's collection is new. `number` is 0, or at most its first record's address.

  // Before member records, up to the next key record or annotation of these three kinds.
  kMembersOfKey,  // `text` is the key's name, and `number` its deadline.
  kExpiredMembersOfKey,
  kMembersOfNewCollection,

  // Before one member record, which is the first one of a command's step.
  kFieldDeadline,  // `number`. Before an entry of the deadlines, `text` is the field's value.
  kFirstRank,      // Of a range tombstone.
  kPushHead,       // An insertion into a list that lacks an annotation is a push at the tail.
  kPopHead,        // `number` elements.
  kPopTail,
  kSetElement,    // At index `number`.
  kInsertBefore,  // At index `number`, beside the first element that equals `text`.
  kInsertAfter,
  kRemoveFromHead,  // The first `number` elements that equal `text`.
  kRemoveFromTail,
  kDeleteEntry,  // A removal from a stream that lacks an annotation is a trim.
  kGroupName,    // The consumer group with `number` is called `text`.
};

}  // namespace pinkv
