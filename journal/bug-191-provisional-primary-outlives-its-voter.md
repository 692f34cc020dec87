# Bug 191: provisional primary outlives its voter

Found by an independent tester (model), etcd and handovers. A regression from the fix of bug 139. Fixed.

**How it showed.** The primary got SIGTERM, and its successor alone lost etcd between its reservation and its activation. Writes stopped for
19 to 22 s, and for at most 4.2 s in 0.3.0.

**Cause.** A provisional primary reports itself as activated, which ended `Replicator::Resign`, so its only counted voter exited. It then kept
the role until `etcd_fails_locally`, and its heartbeats kept the third voter from an election.

**Fix.** `Resign` waits, within its 5 s, until the shard's record has the new epoch. After each failed activation, a provisional primary steps
down unless a counted voter acknowledges within 2 s. The counted voters are unchanged.

**Tests.** `ProvisionalPrimaryScenario.ASuccessorWithoutEtcdAndWithoutItsVoterStepsDown` and `AStoppingPrimaryWaitsForTheActivation` failed
before the change. In one run each of the tester's script, the gap was 5.3 s with dropped packets and 2.3 s with resets.

**Cost.** A primary that stops without news from etcd takes up to 5 s to exit. If etcd is down for every node and the old primary is silent for
over 2 s, the shard may stay stopped until etcd returns, even if that copy returns earlier.
