# `recover-shard` stops a primary that it cannot reach

## Problem

A primary and a replica that are cut off from etcd and the operator keep serving, as they must. The
runbook only asked the operator to make sure that they were stopped. If they were not, the recovered
shard had two primaries for as long as the partition lasted, and everything that the old one
acknowledged was lost. This is one of the defaults of bug 317.

No exact answer exists. The silent pair cannot tell a recovery from an outage of etcd and of the
third copy, and the command cannot tell a partition from two dead machines.

## Decision

**The command never relies on the lease.** It refuses while the silent voters, together with those
that have not learned of the recovery, could commit. The operator powers one off and declares it
lost. [Bug 402](bug-402-paused-primary-outlives-recovery.md) has the proof that nothing less is safe.
The lease stays, because it limits the effect of a wrong declaration, and because the command of
version 0.5 waits for it. The rest of this file describes that earlier design, of which the lease and
the announcement remain.

## Options

| Option | Result |
| --- | --- |
| A lease in etcd | Every shard would stop in an outage of etcd |
| A lease from all members | A shard with one member down would |
| **A lease from all members, from etcd or from most nodes** | Chosen. It ends only for a pair that is cut off from nearly everything. The first source costs no message, and the other two one request every 10 s, for a shard that lacks a member. |

The lease lasts 30 s. The command first reserves an epoch for no copy, which announces the recovery:
a member that sees it raises its promise, and a node that sees it no longer renews that primary's
lease. The recovery begins once enough nodes have known that for 35 s that the others are neither
all members nor most nodes. Each node measures that time itself, so the command can be repeated
through any seed. This is the only rule that depends on the rates of clocks. A VM whose clock stands
still during a pause can serve for the rest of its lease afterwards.

## Details that were wrong at first

- **Whose "most nodes".** Two of three nodes are cut off, and the operator adds a fourth and
  recovers. The command counts two of four, but the primary still counts two of three. So the
  primary stores its count in the shard's record, and both use that. It rewrites the count only when
  it is off by an eighth, or each new node would make 240 shards write to etcd.
- **Most nodes may be silent.** Then nothing can stop them, and the command refuses until the
  operator declares the primary's disk lost.
- **Replica reads.** A primary without a lease commits nothing, but it still answered read indexes.
- **The first lease.** A shard that lacked a member when the upgrade ended had never renewed one, and
  stopped until the next check. A successful swap now renews it.
- **Old acknowledgements.** After a pause, those in the socket buffers would renew the lease. It
  therefore runs from two checks earlier.

## When the command does not wait

It waits only if the primary and another voter are silent, or
[one of them cannot learn of the recovery](bug-349-unaware-voter-rejoins-old-primary.md), also
[during an election](bug-352-unfinished-election-escapes-the-fence.md). A node with a loopback address whose port
is free counts as stopped, because a new process needs etcd and learns of the recovery there. At
first any refused connection counted, which
[gave two primaries behind a firewall](bug-343-rejected-connection-taken-for-a-stopped-node.md).
Since nodes start without etcd, that holds [only while no possible primary is silent](bug-370-recovery-beside-a-start-without-etcd.md).

The command also refuses while a reachable member hears the primary.

## Tests

`RecoveryFenceScenario` covers both sides: the recovery is refused while the old primary could
serve, and a shard serves through 5 minutes without etcd, with most nodes down or with one
of three.
