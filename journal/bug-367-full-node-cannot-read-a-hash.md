# Bug 367: a full node refused reads of a large hash with an expired field

Found by reading. Fixed. No release has it.

**Effect.** At the memory limit or on a low disk, every command on an indexed hash with a due field
failed with that limit's error, HGET and HDEL included, and the active expiry could not free the
fields. EXPIRE of any hash with field deadlines failed too.

**Cause.** The [removal of due fields](field-deadlines.md) writes the key again, with its new
deadlines. `Transaction::Put` counted every value as growth unless it replaced a longer one that the
transaction had read.

**Fix.** A hash that keeps its collection, or that has field deadlines and keeps its size, is an
update.

**What remains.** A disk that has no room even for updates accepts only the deletion of keys, so
reads of a hash with a due field fail there.

**Test.** `MemoryLimitTest.ExpiredFieldsAreRemovedWhileTheIndexMemoryIsExhausted`.
