# Bug 106: write sets exceed memory

Found by an independent tester (model), guards.

**How it showed.** Four kinds of concurrent requests each took a node far beyond `memory`.

**Cause.** Their allocations were not reserved.

| Allocation | Fix | Test | Peak of the tester's script, before and after |
| --- | --- | --- | --- |
| Write sets | Each write is first reserved in a quota of the node | `MemoryAdmissionTest.RunningTransactionsShareTheWriteMemory` | 1,479 and 289 MiB |
| RESTORE's decompressed strings | Reserved in the client memory | `MemoryLimitTest.RestoreReservesTheMemoryOfADecompressedString` | 879 and 189 MiB |
| `cjson.decode` | The first allocation past a limit zeroes the text, so the parser ends with its own error | `ScriptPreemptionTest.JsonDecodingEndsAtTheMemoryLimit` | 513 and 154 MiB |
| Range blocks | One read above 1 MiB and 32 above 64 KiB run at a time per copy; waiters use the cached block | `MemoryAdmissionTest.ConcurrentQueriesShareTheReadOfALargeBlock` | 770 and 152 MiB |

Write sets cannot share the client memory: the request is charged there too, and the largest transaction exceeds its minimum.
Failing cjson's allocation would leak its scratch buffer, and the hash of the zeroed string no longer matters, because the heap is discarded after a limit.

**Failed attempt.** Without a yield, the 100 waiters for one block copied its 16 MiB in one step of 1.6 s, which deposed the primary.

**Cost.** Concurrent large transactions and RESTOREs can be refused, and large blocks are read in turn. Speed was not measured.

**Not covered.** The quotas' minimums, 144 and 256 MiB, admit the largest request whatever `memory` is, so they can exceed a small one. A staged hash value has two more uncharged copies.
With `memory` at 256 MiB, 16 concurrent GETs of 40 MiB peaked at 273 MiB and the slow readers of `test_limits.py` at 233 to 256 MiB, so those two tests keep their bound of 400 MiB.
