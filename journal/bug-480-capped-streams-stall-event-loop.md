# Bug 480: capped streams block the event loop, and cause failovers

Found by an independent tester (model), storage engine. Open; no fix has been attempted.

**How it shows.** `XADD MAXLEN` runs on 500,000 small streams, with default settings. From the first
trims on, a PING waits for 0.8 to 1.7 s of CPU time. With 600,000 streams there were 8 elections in
80 s.

**Cause.** By a profile, `TombstoneMerger::Merge` copies, sorts and unites all tombstones of a step
without yielding. Each trimmed stream has one per run, and steps are sized by bytes.

**Proposed fix.** Yielding there, and removing a few stream entries by single records, as lists do.

**Tempting, but wrong** (reasoned). A longer failure timeout would only hide the stall.

**Test.** `tests/known_bugs/cases/capped_streams_stall_event_loop.py`, an expected failure that may
miss, because it depends on timing or load.
