# Bug 439: an export left a stale PFCOUNT

**Found by** an independent tester (model), cutover. Fixed.

**How it showed.** Someone ran PFCOUNT on the target during an export. After further PFADDs on pinkv and
the finish, half of 50 counts were the old ones.

**Cause.** Redis caches the count in the value's header, and PFADD marks it as outdated. pinkv never
caches one, so its mark is set already, and it logs only the pages whose registers changed. The export
sent those with SETRANGE, which left the target's cache valid.

**Fix.** After a SETRANGE that updates a dense HyperLogLog, the export's script sets that mark. It does
not do so while it fills a new key, whose header it copies.

| Rejected | Why |
| --- | --- |
| Log the first page with every PFADD | It doubles the log of a small PFADD, also without an export, and does not help with existing archives |

**Cost.** One GETRANGE for each updated page of a 12,304-byte string. If a client edits a dense
HyperLogLog with a valid cached count by SETRANGE or SETBIT, the target's copy differs in that one bit.
Its PFCOUNT then equals pinkv's.

**Test.** `test_count_that_the_target_has_cached_is_outdated_by_an_update`. Its first version
passed on the old code, because a string's first edit replaces it as a whole.
