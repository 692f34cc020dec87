# Bug 210: one long MULTI block or script stops all writes of its shard

Found by an independent tester (model), clients and memory. The fix of [bug 105](bug-105-memtable-exceeds-memory.md) caused it.

**How it showed.** A block added 100,000 members and then copied a sorted set of 4 million. A SET in another slot waited 10.7 s of its 14.1 s, and 1.1 s on 0.3.0.

**Cause.** No writer was admitted while staged records kept a full memtable from rotating, and a block keeps its staged records until it ends.

**Fix.** The wait only saves work: a rotation can move the staged records to the new memtable, as it does for every checkpoint. The write throttle now does that
once their number has changed by less than 16,384 in 50 ms. The next wait starts only when the memtable has doubled, so the moves cost no more than the writes between them.

| Rejected | Why (reasoned) |
| --- | --- |
| Hold only the writers of members | A ZADD on another key would still wait for the whole block, and the block's own spills would still fill the memtable. |
| Always rotate at once | Many concurrent ZADDs stage millions of records, which commit soon. Moving them would be a long step each time. |

**Test.** `MemoryAdmissionTest.WritersProceedWhileATransactionKeepsItsStagedMembers`.

**Cost.** Beside such a block, each rotation holds writers for 50 ms and moves the staged records in one step. Throughput was not measured.
