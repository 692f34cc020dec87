# Bug 472: one XADD to many blocked readers exceeds `memory`, and causes a failover

Found by an independent tester (model), data types. Open; no fix has been attempted.

**How it shows.** 1,500 clients wait in XREAD when an entry of 1 MiB arrives. A node of 1 GiB
reaches 1,561 MiB, stalls for over 2 s and fails over, and no reader gets the entry.

**Suspected cause,** from reading. All woken readers run in one turn. `WriteStreamEntry` copies the
entry before the size check, and a failed reply keeps its buffer until the commit.

**Proposed fix.** Announcing the bytes before the copy, shrinking after a failure, and waking
readers in time slices.

**Tempting, but wrong** (reasoned). Time slices alone would avoid the failover, but still hold every
copy until the commit.

**Test.** `tests/known_bugs/cases/stream_fan_out_exceeds_memory.py`, an expected failure that may
miss, because it depends on timing or load.
