# Bug 210: one long MULTI block or script stops all writes of its shard

Found by an independent tester (model), clients and memory. The fix of [bug 105](bug-105-memtable-exceeds-memory.md) caused it.

**How it showed.** A block added 100,000 members and then copied a sorted set of 4 million. A SET in another slot waited 10.7 s of its 14.1 s, and 1.1 s on 0.3.0.

**Cause.** No writer was admitted while staged records kept a full memtable from rotating, and a block keeps its staged records until it ends.

**Fix.** The wait only saves work: a rotation can move the staged records to the new memtable, as it does for every checkpoint. The write throttle now does that
once their number has changed by less than 16,384 in 3 µs per record, and at least 50 ms. The next wait starts only when the memtable has doubled, so the moves cost no more than the writes between them.

| Rejected | Why (reasoned) |
| --- | --- |
| Hold only the writers of members | A ZADD on another key would still wait for the whole block, and the block's own spills would still fill the memtable. |
| Always rotate at once | Many concurrent ZADDs stage millions of records, which commit soon. Moving them would be a long step each time. |

**Failed attempt.** The first version waited a fixed 50 ms and moved any number of records. With the 32 concurrent ZADDs of bug 105's script, the primary was deposed in 3 of 4 runs, against 0 of 4 before.
So a rotation moves at most 147,456 records and 32 MiB. With that, it was deposed in none of 4 runs, and peaked at 218 to 223 MiB, against 210 to 215 before.

**Tests.** `MemoryAdmissionTest.WritersProceedWhileATransactionKeepsItsStagedMembers` and `NoRotationMovesTheMembersOfSeveralLargeTransactions`. In one run of the tester's script, the slowest SET took 0.9 s of the block's 20.5 s.

**Still open.** While long transactions keep more than that staged, all writers still wait for them once the memtable is full. Ending that needs a rotation in several steps.
`long_transactions_stop_writes.py` in tests/known_bugs shows it: beside two scripts with 80,000 members each, a ZADD waited 4.7 to 4.8 s in three runs.

**Cost.** Beside a block with 100,000 staged members, each rotation holds writers for 0.3 s and moves the members in one step. Throughput was not measured.
