# Bug 487: concurrent scripts all exceed their time limit

Found by an independent tester (model), serving. Open; no fix has been attempted.

**How it shows.** 200 clients each call a script of 100 ms in a loop. All 800 calls fail with the
time limit, and none with TRYAGAIN. Ten clients complete 11 per second. Release 0.4 does the same.

**Suspected cause,** from reading. A script's 5 s start before it waits for an interpreter, and up
to 64 scripts share the loop evenly. `OverloadDetector` sees neither queue.

**Proposed fix.** Counting only a script's own time, preferring the oldest script, and refusing long
waiters with TRYAGAIN.

**Tempting, but wrong** (reasoned). A higher limit only moves the collapse.

**Test.** `tests/known_bugs/cases/concurrent_scripts_all_time_out.py`, an expected failure that may
miss, because it depends on timing or load.
