# Bug 296: a copy took another shard's port, and a scan omitted that shard

**Found by** an independent tester (model), clients. Fixed in part. 0.3.0 has it too.

**Symptom.** After a node had returned with an empty disk, `scan_iter` of a long-lived redis-py 7 client returned 2,394 of 3,000 keys without an error, in 3 of 3 runs.

**Cause.** A new copy took the lowest free port. An earlier move had left a gap, so the ports shifted between shards. SCAN has no key, so it gets no redirect: the client scanned one shard twice and another not at all.

**Fix.** A new copy takes its shard's previous port on that node. Otherwise it avoids every port that a shard record lists for its host, and those that other shards have recently released.
A client with an old address then gets a connection error, and refreshes its topology.

**Tests.** `PortReuseTest.CopiesKeepTheirPortsOnAnEmptyDisk` and `NewCopyAvoidsThePortOfOneThatHasLeft` fail without the fix.

**A regression.** At first a released port stayed reserved until the restart. An independent tester (model), limits, then made `pinkv local add-node` fail, because a copy had left its node's block.
Now the oldest reservation ends once a node would use more pairs than twice its copies, or than the cluster's shards, plus one. `RangeOfPortsStaysBounded` fails without that.

**What remains.** That limit or a restart ends a reservation, so a client that has not refreshed since before the move can still meet another shard. `port_passes_to_another_shard.py` in tests/known_bugs shows that.
Storing them was rejected, by reasoning: an empty disk loses that record too, and the range of ports would never shrink. Such a client also misses any shard that was added meanwhile, so it must refresh anyway.

**Cost.** A node can use about twice as many ports as before.
