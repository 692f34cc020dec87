# Bug 138: two restarted copies

Found by an independent tester (model), stress. After a power loss no automatic fix exists within the promises. The last two sections have the operator's command, and the fix for orderly stops.

**How it shows.** After two copies restart together, the shard waits for the third.

**Cause.** The primary P and the replica A restart, and the replica B is absent. Neither copy is trusted, so the pair of
P and B is not sealed.

**Why no fix exists.** Three promises are involved: a shard commits with any one replica even without etcd, one disk may
be rolled back, and no acknowledged write is lost. Take two histories in which A and etcd are cut off for a while. In
the first, P and B commit a write W, as they must. Then all three stop, and P's disk goes back to before W. In the
second there is no W and no rollback. P, A and etcd are in the same state after both. Serving is required after the
second, and loses W after the first.

A second reading tried to refute this, and found that each way out gives up one of the three:

| Attempt | Why it fails |
| --- | --- |
| A marker of trust, a boot id or a counter on P's disk | It rolls back with the disk |
| P tells A or etcd before it commits without A | With both cut off it cannot, and every write would wait for the slower replica or for etcd |
| P records its log end in etcd when it stops | Safe, but only for an orderly stop. A crash or a power loss records nothing. See below. |
| Ask the clients | They are not required to return, or to remember |
| A hardware counter outside the disk | Not available on the supported machines, and far too slow for each commit |

**Closest safe behaviour.** The shard keeps waiting, and `status` names the missing copy. The guarantees state the
exception. The runbook says that `recover-shard` from the last primary loses nothing if the operator knows that its disk
is current, which is the one fact that the nodes lack.

**A second reader** (model) agrees for a power loss, but not for crashed processes: the acknowledged log end could be kept in shared memory outside the data directory, so that a
process of the same boot detects a rolled-back disk. As stated, that loses data:

1. P's process crashes on machine M, whose shared memory keeps the log end E.
2. P's volume runs elsewhere: on another machine, in another container, or under version 0.3. There P and B commit W.
3. The volume is rolled back to E and returns to M, which has not rebooted. P is trusted, seals with A, and W is lost.

That is one rolled-back disk, which the promises allow. The marker would also have to prove that no other process has run since, for example by an id that
each start writes to etcd before it acknowledges anything. It would have to be written before each acknowledgement, and follow each truncation. This is reasoning only:
that variant has been neither model-checked nor built, and the seal rule is unchanged.

## The declaration of a lost disk

One dead machine of 180 stops about four shards after a site's power loss, and each needed a `recover-shard` that accepts a loss. The seal rule already does without a
voter that a newer copy on its node has superseded: that disk is the one that the shard may lose. `drain-node --disk-lost` now has the same effect. The node of another voter
adds a placeholder learner on the dead node, in a transaction that requires the declaration. So the seal rule, the quorum and the model needed no change.

| Option | Verdict |
| --- | --- |
| The election reads the declaration from its view | The view may be stale, and the node may have returned and withdrawn it |
| The command rewrites each shard's record | It runs once, but the other two nodes may return later, and only their logs can show a second bad disk |
| A task on each voter's node | Chosen |

It waits until two copies are open. It refuses if the last primary's log lacks its own epoch record, or ends before a replica's checkpoint. Replicas store no commit
address, so a rollback to a state after their last checkpoint stays unnoticed; that is a second bad disk, which the promises exclude. For the same reason the absent copy raises
no `data_loss` if it returns with a longer log: after a power loss a replica often has writes that its primary never synced, and nothing tells those from acknowledged ones.

## Orderly stops

This is the design of version 0.5. [Bug 399](bug-399-late-stop-record.md) replaced its stop ids and claims by incarnations.

A stopping node closes its copies, writes a random id to its disk, and then swaps that id into its record in etcd. The next registration removes it by compare-and-swap,
before any copy opens. A disk with the id that etcd had is therefore current. One swap covers all copies of a node.

That was the whole design until [starts without etcd](bug-332-no-start-without-etcd.md), which break it:

1. A stops in order, and its disk is backed up.
2. A starts without etcd, so the id stays there. P and A commit W.
3. All three lose power. A's disk goes back to the backup, and etcd returns.
4. A finds its id, is trusted, and seals with B. W is lost, with one old disk.

| Option | Verdict |
| --- | --- |
| No start without etcd after a recorded stop | Safe, but a rolling restart that meets an outage of etcd would leave a node idle, which is bug 332 again |
| Record a stop only if the shard loses its quorum by it | The first of two nodes cannot know that |
| Require a record of both copies | A may run without etcd, and P stop in order afterwards |
| An etcd lease on the id | A timer |
| Tell the other voters' nodes | Chosen |

Before a copy opens from such a disk without etcd, the nodes of all other voters durably note which process has claimed the stop. That costs no availability that
the survey of promises does not cost already. Trust needs the id in etcd *and* one of those nodes that knows of no other claimant. If A's disk is old, theirs are not, so
either witness of step 2 refutes it. The node that answers must still have its copy, because an empty disk has no claims. Nodes on the same host count only if there is no other.

**Limit.** A second old disk defeats this, even if the first has caught up in between: the claims are not replicated. It also takes a node that never reaches etcd
from its start until both rollbacks.

**Cost.** A stop takes a read, a file and a swap, or 1 s if etcd is silent. A copy that catches up within 300 ms sends no claim.

**Tests.** `outage_test.cc`, in which `DiskOfAnOrderlyStopIsTrustedOnlyOnce` has the history above, and `test_outages.py`.
