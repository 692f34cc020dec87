# The promise is not stored on disk

## Problem

Paxos acceptors store their promise durably. The first design did so too, and also made every
restarted copy read etcd's reserved epoch, because a rolled-back disk forgets promises.

## Options

| Option | Cost | Evidence |
| --- | --- | --- |
| Store the promise, and adopt the reserved epoch at start | A file sync, a rename and a directory sync on the sealed primary and again on the candidate, inside the handover pause. A copy with a full or stalled disk cannot be sealed, although it is the one that most needs to give up the primary role. | Reasoned |
| Only adopt the reserved epoch at start | None beyond the etcd read that was needed anyway. | Reasoned |

An epoch is reserved in etcd before anyone promises it, and reservations only increase. A
linearizable read after the restart therefore returns at least every promise that the copy made.
The stored promise would never be the larger of the two.

It would matter only if etcd itself lost reservations. For that case a copy also adopts the last
epoch in its log, and a candidate aborts if a sealed log already contains its epoch. The
[logged membership](logged-membership.md#volatile-promises) adds the rules that make that sufficient.
Since the voters [elect without etcd](failover-without-etcd.md), a restarted copy also asks them.

## A read is not enough

A review found that this rests on a single etcd read, and that etcd has had a bug (its issue 20418) in which a paused, deposed leader answers a linearizable
read with old data. A restarted voter would then adopt an epoch below its promise, and could acknowledge the writes of a deposed primary. Every other step of
an election or a membership change is a compare-and-swap, which a stale read only makes fail.

| Option (reasoned) | Problem |
| --- | --- |
| Require a fixed etcd | Distributions ship the older ones |
| A transaction with only conditions | etcd serves it as a read |
| Rewrite the shard record unchanged | Every node receives the change, and a concurrent election's swap fails |
| Conditions, and the deletion of a key that never exists | Chosen. It passes through etcd's log and creates no revision. It costs one etcd commit when a copy starts. |

In `RestartedCopyDoesNotAdoptAnEpochFromAStaleRead`, the copy adopted epoch 1 before the change, although epoch 2 was reserved.

## Except before an epoch record

Without etcd, an epoch that is on one disk could be forgotten and return. So the voters of a failover
[store it](bug-369-lost-winner-returns-with-a-later-epoch.md#a-disk-that-is-restored-twice) after the seal.
