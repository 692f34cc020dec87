# Bug 373: a start from an older snapshot erased the claim of the last stop

Found by a model that checked the [histories of outages](review-of-outage-histories.md), by reading
the claims of [bug 138](bug-138-two-restarted-copies.md#orderly-stops). Fixed before a release.
[Bug 399](bug-399-late-stop-record.md) later replaced the claims, and closed what remains below.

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

**A third path.** That guard needs one of those nodes to have seen the stop. If etcd failed between the
swap and their watches, the earlier disk started, and the simulator showed that the later one was trusted.

A claim now names no stop. Every copy that starts without etcd sends one to each member whose promise it
needs, and those are the members that could vouch for its disk. The receiver must then tell whether a
stop came before or after that start:

| Option | Verdict |
| --- | --- |
| The next proof consumes the claim | Safe, but one start without etcd would spoil a stop that is years later |
| The disk lists its own starts, and a proof needs all claims on that list | The claims of an abandoned snapshot would block every later proof |
| A registered process erases the earlier claims | Its request may arrive after it has died, and erase a later claim |
| **The receiver reads the node's record from etcd after the claim** | Chosen. A stop that replaced this revision or a later one followed the claim. Until then the claim covers every stop. |

A proof is now only a query, and writes nothing. A start without etcd needs room for a small file on the
other members' disks.

**What remains.** The claims are not replicated, so a second old disk defeats them, and the assumption of
one such disk lasts until the node has reached etcd again. A stop names its peers by its node's view. If
that view was outdated, and such a peer had lost its role and regains it while the node runs from an earlier
disk that no other node can tell from the last one, that peer has no claim. This is only reasoned.

**Tests.** `StartFromAnEarlierStopLeavesTheLastStopClaimed`, `DiskFromBeforeTheRecordedStopWaitsForEtcd`,
`StartFromAnEarlierDiskClaimsAStopThatOnlyEtcdHas` and `ClaimOfAStartWithoutEtcdCoversNoLaterStop` in
`OutageScenario`.
