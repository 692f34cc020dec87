# Bug 132: closed standard streams

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** On Linux 6.1, a node with closed standard streams hangs.

**Cause, from the tester's report.** An eventfd gets descriptor 2, and a log line overflows its counter.

**Test.** `tests/known_bugs/cases/closed_standard_streams.py`, an expected failure.
