# Bug 55: crash stops cluster with many shards

Found by an independent tester (model), scale.

**How it shows.** With 1,024 shards on four nodes, one crash stops all of them.

**Cause.** Each copy that suspected its primary planned the successors of all primaries of that node, on its event loop.
The plan searched for a better move once per primary, and each search was itself quadratic. Heartbeats stopped, healthy
primaries were suspected, and each suspicion repeated the work.

**Fix.** The copies of a thread share one plan per view and node. A node is searched again only after a move, at most
16 searches run, and the test for a moved shard takes constant time.

**Test.** `PrimarySpreadTest.SuccessorsOfAThousandPrimariesTakeLittleCpuTime`. With 4,096 shards on four nodes, one call
took 1.1 s of CPU before. All 1,024 calls, with the setup, now took 0.14 s of wall time on an overloaded machine.

In three runs of the tester's script, all sampled shards took writes 2.8 to 3.2 s after the crash. In an earlier run, at a load
average of 120 on 32 cores, the cluster did not become healthy before the crash.

**Cost.** If a failed node had more than 16 primaries, their successors may be less even until the planner moves them.
