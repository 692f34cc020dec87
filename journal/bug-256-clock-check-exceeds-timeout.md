# Bug 256: without a quorum, a TTL write waits 30 s for its TRYAGAIN

**Found by** an independent tester (model), time and replies. Version 0.3.0 was not tested.

**Symptom.** Both replicas paused, and SET EX reached the primary 0.1 s later. It got `TRYAGAIN` after 30 s instead of 8 s.

**Cause.** `WaitForClockCheck` computes its deadline, but waits for `kBarrierTimeout`.

**The same mistake elsewhere.** The tester saw once that GET got `TRYAGAIN` after 38 s: its reply waited 30 s for the barrier, and then 8 s for a route. In the simulator a pipeline
of two took 68 s. A read-only EXEC with a server command had its own wait of 30 s. TIME in an EXEC or a script without keys gave `TRYAGAIN` when its vote failed,
although `WaitForTime` otherwise uses `ERR` there, so that a client does not repeat the block.

**Fix.** The clock check and a read's barrier end at the routing deadline, which consecutive requests share. A logged write keeps its 30 s, because its failure closes the connection,
and so does a read that precedes one. A nested TIME always fails with `ERR`.

**Test.** `TimeCommandTest.RequestsWithoutAQuorumFailWithinTheRoutingTimeout`. It failed before.

**Cost.** A read whose barrier would have passed after 8 to 30 s now gets `TRYAGAIN`.
