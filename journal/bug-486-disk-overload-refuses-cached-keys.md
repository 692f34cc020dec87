# Bug 486: a disk overload refuses cached keys most of all

Found by an independent tester (model), limits. Open; no fix has been attempted.

**How it shows.** Eight multiplexing connections exceed the disks' read IOPS. 7 to 9% of the GETs
for cached keys are answered, and 20% of the others, while the node uses 0.17 cores.

**Suspected cause,** from reading. A connection parses nothing while its batch waits for the disk.
`LoadShedder::JudgeBatch` takes the age of that input for a CPU overload, which refuses everything,
and busy slots are most often among the refused ones.

**Proposed fix.** Counting a connection's own waits for loads as disk delay.

**Tempting, but wrong** (reasoned). A limit above 100 ms would only move the queue.

**Test.** `tests/known_bugs/cases/disk_overload_refuses_cached_keys.py`, an expected failure that
may miss, because it depends on timing or load.
