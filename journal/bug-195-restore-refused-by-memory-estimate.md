# Bug 195: a restore was refused by the estimate of its index memory

Found by an independent tester (model), full disks. The fix of bug 103 caused it. Fixed.

**How it showed.** A verified backup of 1.5 million keys with a TTL could not be restored into a cluster with the same `memory` of 128 MiB.
Migrations use the same check.

**Cause.** The estimate counted one key per 14 bytes of index. An entry with a TTL has 22, and overwritten keys and markers counted too.

**Fix.** If that upper bound does not fit, the copy reads the staged value indexes, one range of slots at a time, and counts the live keys.
A key with an entry in the side map counts twice. The count stops once it exceeds the available memory.

**Limits.** Range indexes and unreadable sections still count with the upper bound, expired keys count until they are deleted, and a key
is taken as 36 bytes (32 since [bug 234](bug-234-full-node-does-not-fit-an-equal-node.md)). So an import close to the limit, or one with much garbage in its large collections, can still be refused.

**Test.** `ImportMemoryScenario.ExpiryTimesAndOverwrittenKeysDoNotCountAsKeys`. The tester's script restores all keys, and both scripts of
bug 103 still hold.

**Cost.** Each attempt of an import whose upper bound does not fit reads its indexes once more, and keeps the digests of one range of slots
in memory. Neither was measured.
