# Recovering from the loss of etcd's data

The seal rule trusts etcd's member list. An old list can name only copies that have since been replaced, and makes the current copies
delete themselves as unlisted. With no list, the hash seed is gone too. The options are reasoned.

| Option | Verdict |
| --- | --- |
| Restore a snapshot and raise the epochs | Fences old primaries, but keeps the stale members |
| Running nodes write their cached views back | No downtime, but the newest view may be on a crashed node, and every cached revision becomes meaningless |
| Save each configuration on the copies before it takes effect | An fsync in every failover |
| Stop the nodes, and make every copy on any disk a voter | Chosen: it needs downtime, but no recent record |

After a restart no copy is trusted, so the existing seal rule waits for all voters and recovers the highest log. A committed write is on
two disks, so one may be missing. Slot ownership is in the logs, and primaries republish their routes. The saved records supply only the
hash seed, the placements and a base for the epoch. Promises are not on disk, so the epoch jumps by 1,000,000. The test replaces every
node's saved records by ones from before a drain and a migration, and reads back every acknowledged write.

The rollback check compares revisions. It misses a snapshot that is newer than a node's saved records but older than the truth. For a
running node that window is about half a second; for a node that was down it is the whole outage.

## A shard that cannot seal

`recover-shard` also leaves the protocol unchanged: it makes the reachable complete copy with the highest log the only voter. Keeping all
survivors as voters would let a trusted one with a shorter log seal alone and lose more than necessary.
The first version inferred trust from whether a copy was serving, and so warned of a loss for a primary that had only lost its replicas.
Copies now report their trust.

## Exceptions to "every copy is a voter"

A copy that an accepted loss has abandoned becomes a learner ([bug 157](bug-157-recover-etcd-exports-abandoned-history.md)). The first election
tolerates one absent copy in total, whether it was missing at the rebuild or lost afterwards ([bug 150](bug-150-recover-etcd-elects-stale-learner.md)).
A shard without a complete copy gets no voter ([bug 302](bug-302-empty-copy-blocks-other-shards.md)), and bootstraps if it has never served
([bug 301](bug-301-new-shard-never-serves-after-recover-etcd.md)).

## Slots after an accepted loss

A shard that may have lost a handoff serves nothing until the other shards have published their slots. The saved routes alone proved too old
([bug 180](bug-180-unpublished-activation-erases-writes-after-recovery.md)).
