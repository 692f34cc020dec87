# Bug 256: without a quorum, a TTL write waits 30 s for its TRYAGAIN

**Found by** an independent tester (model), time and replies. Version 0.3.0 was not tested.

**Symptom.** Both replicas paused, and SET EX reached the primary 0.1 s later. It got `TRYAGAIN` after 30 s instead of 8 s.

**Cause.** `WaitForClockCheck` computes its deadline, but waits for `kBarrierTimeout`.

**Fix.** Open; none was tried. An untested idea is to end the wait for the barrier at that deadline.

**Test.** `tests/known_bugs/cases/clock_check_exceeds_timeout.py`, an expected failure.

**Seen once, without a test.** In the tester's run, GET got `TRYAGAIN` after 38 s. TIME in an EXEC or a script without keys gave `TRYAGAIN` when its vote failed,
although `WaitForTime` otherwise uses `ERR` there, so that a client does not repeat the block.
