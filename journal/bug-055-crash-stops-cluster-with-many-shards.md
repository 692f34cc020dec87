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

**Why that cluster does not start on a busy machine.** An idle copy takes about 0.15% of a core: 9% with 64 copies, 57% with 384. The script's 768 per node need more than one core.
At a load average of 50 to 100, a node got half of one. Elections then timed out and were repeated until their connections had taken all 20,000 descriptors, and the cluster was not healthy after 240 s.
0.3.0 did not start either. With as many copies per event loop, 384, a cluster that had been paused for 95% of 20 s was healthy 6 s later, in one run.
Whether it also recovers from exhausted descriptors was not tested.
With eight threads per node, the script's cluster started in 108 s at that load. The sampled shards took writes 4.4 s after the crash, but the next `status` got no node's report.
