# Bug 55: crash stops cluster with many shards

Found by an independent tester (model), scale. Open until the change below is confirmed with real processes.

**How it shows.** With 1,024 shards on four nodes, one crash stops all of them.

**Cause.** Each copy that suspected its primary planned the successors of all primaries of that node, on its event loop.
The plan searched for a better move once per primary, and each search was itself quadratic. Heartbeats stopped, healthy
primaries were suspected, and each suspicion repeated the work.

**Change.** The copies of a thread share one plan per view and node. A node is searched again only after a move, at most
16 searches run, and the test for a moved shard takes constant time.

**Test.** `PrimarySpreadTest.SuccessorsOfAThousandPrimariesTakeLittleCpuTime`. With 4,096 shards on four nodes, one call
took 1.1 s of CPU before. All 1,024 calls, with the setup, now took 0.14 s of wall time on an overloaded machine.

**Not confirmed.** `tests/known_bugs/cases/crash_stops_cluster_with_many_shards.py` was inconclusive on that machine:
its cluster did not become healthy before the crash. Other work that grows with the copies of a node may still stop it.

**Cost.** If a failed node had more than 16 primaries, their successors may be less even until the planner moves them.
