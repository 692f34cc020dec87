# Bug 510: expiry omitted names after five minutes of backlog

It was a documented limit of version 0.5, which broke the promise that the feed has every change. Fixed.

**How it showed.** With a disk latency of 6 s, over half of 2,000 keys expired without a read of their
name. The feed lacks those lines, and a standby keeps the keys until its promotion.

**Cause.** A deliberate choice: an archive should not let expired keys fill the node. But that only
moved them to the standby, where nothing removes them.

**Fix.** Every key gets its name. After five minutes of backlog, expiry reads 64 names at a time instead
of 8. It no longer reads the name of a key whose deletion is pending: the new test counted 2,051 reads.

**Rejected.** A line that means "all keys of this slot up to a deadline" needs no name, but every
consumer would need an index of deadlines, and existing ones would ignore it.

**Cost.** Availability: if uncached keys expire faster than the disk reads them, for long enough to fill
the memory, writes get `OOM` until expiry has caught up. The deeper queue competes with clients' reads.
Neither was measured on a real disk.

**Test.** `Level5Test.ExpiryReadsEachNameEvenIfItStaysMinutesBehind`. It used to assert the omission.
