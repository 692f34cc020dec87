# Bug 210: one long MULTI block or script stops all writes of its shard

Found by an independent tester (model), clients and memory. The fix of [bug 105](bug-105-memtable-exceeds-memory.md) caused it.

**How it showed.** A block added 100,000 members and then copied a sorted set of 4 million. A SET in another slot waited 10.7 s of its 14.1 s, and 1.1 s on 0.3.0.

**Cause.** No writer was admitted while staged records kept a full memtable from rotating, and a block keeps its staged records until it ends.

**First fix.** A rotation moved the staged records to the new memtable in one step. Moving any number after a fixed 50 ms deposed the primary in 3 of 4 runs of bug 105's script,
so it moved at most 147,456 records and 32 MiB. Above that, all writers still waited.

**Second fix.**

- Only requests that may write members wait for a blocked rotation: those on collections, APPEND, SETRANGE, COPY, RESTORE, scripts and MULTI blocks. SET, INCR, DEL, EXPIRE and the like do not.
- The rotation is incremental. It starts once the number of staged records has changed by less than 16,384 in 3 µs per record, and at least 50 ms. The full memtable stays a layer of every query,
  and a background task moves 8 KiB of records per step, newest first, while writes, commits and rollbacks go on. The moved records do not count toward an overload.

| Failed attempt | Result, on a machine with a load of three times its cores |
| --- | --- |
| Count the moved records toward an overload | All writers waited for the whole move and flush: 1.6 s beside 160,000 members |
| Move any amount | The records take memory twice until the flush. Six scripts of 80,000 members took a node of 256 MiB to 301 MiB, against 193 MiB before. |
| Start the rotation at once | It adds a second memtable for records that are about to commit. With 100 clients in bug 105's script the node peaked at 395 MiB, and at 350 MiB with the wait. With only the first fix it peaked at 365 and 369 MiB. |
| Restage at a checkpoint while the previous memtable was visible | A later rollback restored an outdated hash value. `IncrementalRotationTest` found it. |

**Tests.** `MemoryAdmissionTest.WritersProceedBesideSeveralLargeTransactions` fails without the second fix, and replaces a test that asserted the wait. See also
`WritersProceedWhileATransactionKeepsItsStagedMembers`, `StagedMembersThatDoNotFitTwiceDelayOnlyMemberWrites` and `IncrementalRotationTest`.
Beside two scripts with 80,000 members each, the slowest ZADD took 3.3 to 4.6 s before, and 0.7 to 2.0 s after. Beside 60 MiB of members, the slowest SET took 4.7 s before and 0.7 s after, in one run each.
Bug 105's script holds, and peaked at 235 of 256 MiB.

**Still open.** A rotation moves at most half of the range index's memory budget, or 48 MiB if that is more, which is about 350,000 short members. Above that, requests that may write members
wait for the transactions. Ending that needs a memtable that frees the moved records before its flush. `long_transactions_stop_writes.py` in tests/known_bugs shows it with 60 MiB of members.

**Cost.** Each such rotation holds those requests for 0.3 s per 100,000 staged members, and longer while their number still changes. Throughput was not measured.

**Third fix, which closes it.** Once a member write has waited for a second on a rotation that cannot start, the script or block with the most
staged members is rolled back with an error, if they take 8 MiB or more. A single command is left alone, because it ends by itself. So a block
of over 350,000 members that takes longer than that now fails on a shard with other busy collections, where it used to stop them.
`OverloadTest.ScriptThatStopsMemberWritesIsRolledBack` replaces the expected failure.
