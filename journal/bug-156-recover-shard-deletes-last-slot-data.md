# Bug 156: recover shard deletes last slot data

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** Recovering both shards of a lost migration deletes the last instance of its slots.

**Cause, from the tester's report.** The source drops them on the evidence of a route, and the target then adopts them empty.

**Test.** `tests/known_bugs/cases/recover_shard_deletes_last_slot_data.py`, an expected failure.
