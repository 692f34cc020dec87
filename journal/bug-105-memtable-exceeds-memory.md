# Bug 105: memtable exceeds memory

Found by an independent tester (model), storage.

**How it showed.** Concurrent ZADDs of 10,000 members took a primary to 742 MiB with `memory` at 256 MiB.

**Cause.** The memtable rotates only while few records are staged, which overlapping transactions never allowed.

**Fix.** While committed records alone fill a memtable that cannot rotate, the write throttle admits no new writer. The running ones finish, and it rotates.
Counting that as an overload, as the report suggested, would deadlock: a transaction that spills waits for the end of an overload while it holds staged records.

**Test.** `MemoryAdmissionTest.OverlappingMemberWritesLetTheMemtableRotate`: 8 MiB of memtables, and 68 MiB without the fix. Its first version passed without the fix,
because 64 KiB segments caused checkpoints, which rotate too. The tester's script peaks at 201 MiB.

**Cost.** The shard's new writes, on any key, then wait for the running transactions that are staging or committing members. [Bug 210](bug-210-long-transaction-stops-writes.md) ended the wait for those that only keep them, and for writes without members. Throughput was not measured.

**Second cause.** Found by an independent tester (model), memtables. With 200 connections instead of 32, the primary peaked at 652 and 712 MiB, and 0.3.0 at 761 MiB.
Admission ignored running transactions, so all 200 started before the memtable was full, and staged side by side.

**Second fix.** A transaction whose members take more than 32 KiB holds a permit of its size class (`StagingLimiter`): up to 128 KiB, 1 MiB, 8 MiB, or more. The permits follow the copy's
buffer share, so three copies divide them too. A request takes its permit after its locks, by the size of its arguments. If none is free, or the memtable cannot rotate, it releases the locks,
waits in arrival order and starts again. So nothing waits for a permit while it holds locks.

| Option (reasoned) | Why not |
| --- | --- |
| Pause running transactions | Their staged records would keep the memtable from rotating |
| One pool of bytes | One long block would stall every other collection write, as in bug 210 |
| Take the permit before the locks | The requests on one busy key would hold all permits |

| `memory` at 256 MiB, one run each, on an overloaded machine | Peak of the primary | Slowest SET | Slowest ZINCRBY |
| --- | --- | --- | --- |
| 200 connections, three ZADDs each | 214 MiB | 0.36 s | 0.61 s |
| The same on one key | 206 MiB | 0.36 s | 0.29 s |
| 300 connections, three shards on three nodes | 217 to 225 MiB | | |

**Its tests.** `test_concurrent_member_writes`, `StagingLimitTest` and `MemoryAdmissionTest.StagingPermitsFollowArrivalOrderWithinASizeClass`.

**Its cost.** A large write waits while long transactions hold all permits of its class. A copy has at least 32, 8, 2 and 1. Writes of up to about 100 short members need none. Throughput was not measured.

**Third cause.** The arguments do not tell the size of a range removal, a pop or a script's loop. 200 concurrent ZREMRANGEBYRANKs of 9,999 members took the node to 655 and 677 MiB.

**Third fix.** Beyond 128 KiB, `Transaction::WriteMember` grows the reservation with the staged members. If no permit is free, the transaction is rolled back, waits for one, and starts again.
Each refusal raises its class, which bounds the attempts. The same load peaked at 184 MiB. A transaction that spills needs no permit up to 1 MiB, so that long *STORE commands do not hold them.

**Its tests.** `test_concurrent_range_removals`, at 544 MiB without the change, and `StagingLimitTest.RequestsThatOutgrowTheirArgumentsTakeEffectOnce`.
The memory check of `test_concurrent_member_writes` could not fail at first: the overloaded primary lost its role, and the test read the peak of its successor.
It now reads that of the node that took the load, 404 MiB without the second fix.

**Two regressions of the second fix.** Found by an independent tester (model), limits.

| How it showed | Cause | Fix | Test in `StagingLimitTest` |
| --- | --- | --- | --- |
| A ZUNIONSTORE stopped the large ZADDs of all other keys until it ended | A refused request waited for its locks with its permit, so the waiters of one locked key collected all permits | It releases the permit first. With the locks it may then use twice the permits of its class, or it could starve on a busy key. The longest gap was 0.1 s | `RequestsThatWaitForALockHoldNoPermit` |
| With ZADDs of 50,000 unchanged members, no large write ended for 35 s | One held the only permit of its class while it read the disk, and staged nothing | A prediction above 1 MiB is reserved only after a refusal. 14 to 22 blocks then ended per 5 s | `LargeWritesThatChangeNothingNeedNoPermit` |

**Their cost.** A refused transaction repeats its work. 200 concurrent ZADDs took 7.9 and 10.6 s, against 7.2 and 9.4 s with a reservation before the start, at the same peak, on an overloaded machine.
A long script, or a write that reads the disk and does change its members, still holds its permit until it ends, and the writes of its class wait without a timeout.
Transactions below the thresholds are bounded only by the number of connections.

**Cost under contention,** measured by an independent tester (model), late fixes, in single runs with 76 clients on a loaded node of 256 MiB (bad0215, then 61e228b). Pairs of a ZADD and a range removal fell
from 1,905 to 994 at 5,000 members, and from 260 to 106 at 30,000. Small writes meanwhile rose from 1,006 to 15,979. Scripts reached their time limit in 38 of 2,079 requests instead of 16 of 1,556.
