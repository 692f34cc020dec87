# Bug 55: crash stops cluster with many shards

Found by an independent tester (model), scale. Open; no fix has been tried.

**How it shows.** With 1,024 shards on four nodes, one crash stops all of them.

**Cause, from the tester's report.** Each suspecting copy plans the whole evacuation on its event loop.

**Test.** `tests/known_bugs/cases/crash_stops_cluster_with_many_shards.py`, an expected failure.
