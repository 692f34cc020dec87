# Losses that the documents described

Every assumption, limit and caveat in README.md and docs/ of release 0.2.0 was read for a loss or a
wrong answer that it described instead of preventing.

## Prevented here

| Text | What happened | Now |
| --- | --- | --- |
| "Ownership of those slots is undefined" after `recover-shard` | See below | Each slot has one owner |
| A node whose etcd holds another cluster "keeps serving from its last view" | Only until an election, after which a copy could delete itself | [Fenced](second-cluster.md#the-worse-case-behind-it) |
| "A node refuses an etcd whose revision is below the one that it has saved" | Any other writer, or a restore that raises the revision, carries a restored etcd past that test | The revision of each shard record is compared too |
| P1 covers "any one machine", and copies are "on different nodes" | A machine can run several nodes | [Shared hosts](shared-hosts.md) |

### A handoff that `recover-shard` cuts from a log

The operator accepts the loss of the last writes, but these effects lasted for good. Each row is a
test in `lost_handoff_test.cc` that fails with the fix disabled.

| The surviving log lacks | Before | Now |
| --- | --- | --- |
| The source's handoff | Both shards served the slots | The source drops what another shard claims in a later generation |
| The target's published activation | The source had forgotten the handoff, so the target aborted the import and deleted the only copy of the keys. The slots had no owner. | The target's own claim proves the handoff, and it keeps the keys |
| The target's whole import, which it had published | No owner | The target owns empty slots; `restore --slots` can fill them |
| The same, not yet published | Each shard redirected to the other | The source asks the target, and takes the slots back with their data |

Deciding this once inside `recover-shard` was rejected: the other shard may be unavailable then,
and the target may publish later.

The first version took any published claim that the log lacked for proof of a lost activation. That
passed the simulator, which does not run `recover-etcd`, and failed
`test_etcd_is_rebuilt_without_losing_a_write` with hundreds of wrong answers: rebuilt routes can be
*older* than the logs, so a former source adopted the slots that it had handed off, empty. Now these
steps run only for a shard that `recover-shard` has restarted, and `recover-etcd` writes routes
without claims, which the shards publish again from their logs.

## Passed to the work on their area

These have entries of their own: every deletion of a lost, returning, replaced or damaged copy; a
disk that fails a sync while a copy opens; a copy that stops for one damaged block, chunk or lease
table; damage in the last log write; a clock that is ahead; the expiry lag of replicas and the
restart of a command whose key expires; DUMP payloads and the other differences from Valkey; leases
and disk marks on a full disk; the limit of 65,536 files; certificates that are read only at startup.

## Remaining, and why

| Caveat | Why it cannot be prevented |
| --- | --- |
| Two disks of a shard are lost or rolled back together | A write is acknowledged by two disks. Waiting for three would stop writes at each failure. |
| A disk discards what it has confirmed | Software cannot tell before the power fails. One such disk per shard is tolerated. |
| A process resumes from a memory snapshot | Inside the process this equals a pause with a stopped clock followed by broken connections, which is exactly when a trusted copy must vote. By reading: the other copies refuse to truncate what they know to be committed, so a loss also needs a failover before that copy has caught up. |
| etcd loses committed data, and no node has saved the lost change | No witness is left. Nodes save the records within 0.5 s. |
| A write whose connection closes has an unknown outcome, and a client may send it again | RESP has no request ids. docs/clients.md has the settings and an idempotent pattern. |
| Flushing or scanning the shards in turn misses a migrating slot | The client runs that loop, and each shard's answer is right when it is given. Redis Cluster has the same gap. |
| A backup saves each shard at another moment | No transaction spans shards, and it has every write from before its start. |
| A Lua error keeps the earlier writes | Scripts that are written for Valkey rely on it. |
| Two keys have the same 96-bit digest, or damage passes a checksum | The digest is keyed with a secret. That only chance remains was wrong for XXH3: see bug-003-digest-collision.md. |
| Release 0.1.0 or 0.2.0 is started on newer data | A released binary cannot be changed. |
