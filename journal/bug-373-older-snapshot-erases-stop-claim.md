# Bug 373: a start from an older snapshot erased the claim of the last stop

Found by a model that checked the [histories of outages](review-of-outage-histories.md), by reading
the claims of [bug 138](bug-138-two-restarted-copies.md#orderly-stops). Fixed before a release.

**How it showed.** On real processes, 59 acknowledged increments were lost and issued again. Only
the disk of A went back, and A did not reach etcd from step 2 to step 4.

1. A stops in order twice, and its disk is saved after each stop. etcd has the second stop id.
2. A starts without etcd, and B notes its claim of the second stop. P and A commit W without B.
3. P dies. A starts from the first snapshot, and B notes a claim of the first stop.
4. A starts from the second snapshot, with etcd. B knows no claim of that stop, so A is trusted, and
   seals with B.

That is an operator who restores the wrong snapshot, notices, and restores the newest one. Without
step 3 the shard waits for P.

**Cause.** A node kept one claim for each other node, because only the last stop can be in etcd. But
the last stop to be claimed need not be the last one that happened, and stop ids have no order.

| Option | Verdict |
| --- | --- |
| Ordered stop ids | A counter on the disk goes back with it. One from etcd would work, at the cost of a format change. |
| Keep the last few claims | More old snapshots defeat it |
| A registered process erases the earlier claims | Reasoned: safe, because their ids have left etcd, but the claim must then say so |
| Keep every claim | Chosen. A claim has about 30 bytes, and only a peer's orderly stop adds one, if it starts without etcd or takes over 300 ms to catch up. Ten peers that restart daily add at most 110 KB a year. |

**A wrong guess.** The first attempt lost nothing, although A's log showed that it was trusted. B had
only been paused, so its socket buffers could keep W. The script now also resets its connections.

**A second path,** which another model found by reading that fix. A starts without etcd from a snapshot
before its last stop, so it claims no stop or an earlier one, and commits W. It then starts from the
snapshot of the last stop, with etcd, and is trusted. The simulator showed the loss. A node now waits for
etcd if the newest records of most nodes have a stop id that its disk lacks.

**Limit.** That guard needs one of those nodes to have seen the stop. If etcd fails between the swap and
their watches, the second path remains, and the guarantees say so. A claim at every start without etcd would
close it, but the witness must then order that start against the stops, and an old disk knows neither their
ids nor their peers. It was not built.

**Tests.** `StartFromAnEarlierStopLeavesTheLastStopClaimed` and `DiskFromBeforeTheRecordedStopWaitsForEtcd`
in `OutageScenario`.
