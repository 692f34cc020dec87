# Bug 211: an idle node refuses single requests that 0.3.0 served

Found by an independent tester (model), clients and memory. The fix of [bug 106](bug-106-write-sets-exceed-memory.md) caused it.

**How it showed.** RESTORE of a compressed 60 MiB string failed in MULTI and in a script, and so did a script of 2.5 million INCRs.

**Cause.** The quotas' minimums did not cover the new charges: the decompressed string beside two copies of its payload, and 96 bytes for each of any number of records.

**Fix.** Both are still charged in full, but may take their quota past its limit. A transaction needs room for at most the 192 MiB that it may log. A decompressed string may exceed the limit
by its own size, and by at most three times its payload's, so a small payload gains almost nothing. The excess counts against every other request, so two of them do not add up.
Higher minimums would have raised every node's peak, and none fits all scripts.

**Tests.** `MemoryAdmissionTest.BookkeepingDoesNotRefuseALoneTransaction` and `MemoryLimitTest.RestoreIsNotRefusedForItsOwnCopiesOfThePayload`.

**Cost.** The client memory can exceed its limit by 64 MiB, and the write memory by one transaction's bookkeeping.

**Not changed.** Concurrent large transactions are still refused when they exceed the write memory together: in the tester's run, 9 of 16 blocks of 20,000 HSETs.
