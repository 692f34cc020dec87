# Bug 483: one HTTL stops the event loop for 10 s

Found by an independent tester (model), data types. Open; no fix has been attempted.

**How it shows.** HTTL names a field with a value of 60 MiB 200 times. The event loop stops for 7 to
11 s, and the shard fails over. HEXPIRE and `XCLAIM JUSTID` stalled about 1 s with 30 MiB.

**Suspected cause,** from reading. `VisitFields` copies each value, and counts that as one
iteration.

**Proposed fix.** Counting iterations by the value's size.

**Tempting, but wrong** (reasoned). Skipping repeated names would leave distinct large fields.

**Test.** `tests/known_bugs/cases/httl_stops_event_loop.py`, an expected failure that may miss,
because it depends on timing or load.
