# Bug 105: memtable exceeds memory

Found by an independent tester (model), storage.

**How it showed.** Concurrent ZADDs of 10,000 members took a primary to 742 MiB with `memory` at 256 MiB.

**Cause.** The memtable rotates only while few records are staged, which overlapping transactions never allowed.

**Fix.** While committed records alone fill a memtable that cannot rotate, the write throttle admits no new writer. The running ones finish, and it rotates.
Counting that as an overload, as the report suggested, would deadlock: a transaction that spills waits for the end of an overload while it holds staged records.

**Test.** `MemoryAdmissionTest.OverlappingMemberWritesLetTheMemtableRotate`: 8 MiB of memtables, and 68 MiB without the fix. Its first version passed without the fix,
because 64 KiB segments caused checkpoints, which rotate too. The tester's script peaks at 201 MiB.

**Cost.** The shard's new writes, on any key, then wait for the running transactions that are staging or committing members. [Bug 210](bug-210-long-transaction-stops-writes.md) ended the wait for those that only keep them, and for writes without members. Throughput was not measured.

**Still open in part.** Found by an independent tester (model), memtables. With 200 connections instead of 32, the primary peaked at 652 and 712 MiB, and was above `memory` in 14 of 16 samples.
0.3.0 reached 761 MiB. Admission probably ignores running transactions, so all 200 start before the memtable is full. No fix of that has been tried.
The expected failure is `member_writers_exceed_memory.py`.
