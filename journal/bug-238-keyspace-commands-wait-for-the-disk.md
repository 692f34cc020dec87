# Bug 238: keyspace commands waited for a full or hung disk

Found by independent testers (models), as two leads. Reproduced in the simulator. Fixed.

**How it showed.** With no free byte on any disk, DBSIZE got no reply for 30 s, and then "This copy of shard 0 is not serving", while GET worked.
On a replica whose disk hung, SCAN got no reply at all, unless another copy supplied every record, which it does only for small ones.

**Cause.** A count first logs the time. Its deadline of 8 s was checked only between waits for that commit, each of up to 30 s.
A scan's disk reads had no deadline: the fix of [bug 59](bug-059-replica-read-hangs-on-hung-disk.md) covered only commands that can be redirected.

**Fix.** DBSIZE, SCAN, KEYS, RANDOMKEY and the two slot commands get `TRYAGAIN` after waiting 8 s for a commit. The error says if the primary's log has no space.
They also get it once they have read for 1 s while a disk operation has been pending for 8 s. A long KEYS on a working disk goes on.

**Rejected, by reasoning.** Counting by the last logged time would count expired keys, which was [bug 122](bug-122-expired-keys-visible.md).

**Tests.** `DiskReserveScenario.KeyCountIsRefusedInTimeIfTheLogHasNoSpace` and `HungDiskScenario.KeyListingThatNeedsTheDiskIsRefused` failed without the fix.

**Cost.** Two timers per command, which was not measured. These commands no longer outlast a stall of over 8 s. They still cannot answer while the log has no space.
