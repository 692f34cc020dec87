# Keeping room for checkpoints on a shared disk

## Problem

A migration away from a nearly full disk hung in 3 of 10 runs, then in 2 of 8. The file system had 148
and 356 KiB free, and every copy on it was retrying a checkpoint. A checkpoint needs space before it
releases any log, and a migration needs a checkpoint.

Each copy reserved four segments plus its own log since the cut, as if it were alone on the disk.
Three copies with 8 MiB of unflushed log each all counted on the same 12 MiB.

## Options

| Option | Verdict | Evidence |
| --- | --- | --- |
| Export from the last checkpoint, with a longer tail | Rejected. The slot would move, but the pending checkpoint still could not finish, so no space would be freed. | Reasoned |
| Sum the reserves per node | Rejected. It misses other processes on the disk. | Reasoned |
| A preallocated reserve file per copy | Rejected. Another copy can take the space between its release and its use. | Reasoned |
| Shrink the unflushed log as space runs out | Chosen. Writes, and a follower's appends, wait while the log since the cut exceeds 1/32 of the free space or one segment, whichever is larger. A copy also reserves an eighth of its size. | 0 hangs in 24 runs |

With more than eight copies on a node whose space is not ample, the fraction is a quarter of each copy's share: [bug 257](bug-257-installing-syncs-exhaust-reserve.md).
That limit does not apply to the log of a full sync, so those logs are summed per node: [bug 216](bug-216-concurrent-syncs-fill-disk.md).
On a node with several copies, its minimum of one segment shrinks with the free space, as do the log segments: [bug 240](bug-240-restart-uses-up-disk-reserve.md).

## A replica on a fuller disk

Only a primary refused writes. A replica kept appending until its disk was full, and so used up the
reserve of a primary on the same disk.

| Option | Verdict (reasoned) |
| --- | --- |
| The replica stops by itself | Rejected. If both replicas do, the deletions and migrations that would free space cannot commit. |
| The shard refuses growth when any replica is full | Rejected. One full disk would stop four shards that each have two good copies. |
| A flag in the acknowledgement | Rejected. An older primary cannot decode a longer message, and a small replica does not know the reserve of a large neighbour. |
| **The node publishes the flag in etcd, and each primary decides** | It pauses that stream while another replica can commit, and otherwise refuses only growth. |

A node samples its disk every 50 ms near the limit, and primaries look every 50 ms, so a replica
overshoots by about 0.1 s of writes. In `ReplicasKeepTheirDiskReserve` each replica keeps at least three
of its four reserved segments. While etcd is unreachable, the flags stay as they are.

## Leases on a disk that is smaller than the cap

The lease cap knew nothing of the free space. On three VMs with 7.8 GiB disks and the default cap of 10 GiB,
one replica was paused under 4,400 SETs of 8 KiB per second (36 MB/s) for 210 s.

| Build | Most that the lease pinned | Writes refused |
| --- | --- | --- |
| 0.2.0 | 5.4 GiB, from the 120th second to the end | 397,511 |
| With a limit that follows the disk | 4.0 GiB, then revoked | 0 of 925,462 |

The resumed replica took a full sync. Latency on these VMs says nothing: 0.2.0 alone had a p99 of 63, 520 and
1,098 ms in three equal runs without a fault, and the new build 53 to 88 ms in runs between them. The 210 s run of the new build
fell up to 8 s behind its schedule, mostly in the first minute with over 4 GiB free. The cause was not found.

A repeat on three other VMs, with the limit on reads in flight and the paced writers of later commits, kept its schedule: no refusal in 924,688 writes, the lease revoked at 4.5 GiB, and
at most 169 ms for a write. Its p99 was 12 to 140 ms per 10 s, before the pause too.

| Option | Verdict (reasoned) |
| --- | --- |
| Lower the cap to a share of the disk at the start | Rejected. Live data and other processes take the space later. |
| Revoke below twice the reserve | Rejected. A 190 GB copy reserves 24 GB, so no sync could pin a byte on a disk with 20 GB to spare. |
| Check the disk in each publication, like the cap | Rejected. A publication takes no space, it only fails to free some, and it must not wait on a full disk. |
| **Leases may take 3/4 of what is free or leased beyond the largest reserve** | Chosen. Each copy reports after every half segment of log and every second, and the node-wide victim order applies. |

The last quarter covers the time to delete a lease's files. If another process takes the space at once, writes wait for
that deletion instead of failing, as long as the free space has risen in the last 3 s. Leased bytes count as free in the
limit on unflushed log and in the node's marks. Otherwise a lease would slow writers, and both replicas would
look full just before their leases go.

## Writers other than client growth

Only writes that added data respected the reserve, so expiry changes, member removals, large transactions, imports and merges could each take a disk to zero.
[operations.md](../docs/disk-space.md#the-reserve) lists what each needs now. All verdicts are reasoned.

| Option | Verdict |
| --- | --- |
| Refuse member removals like growth | Rejected. They are the only way to shrink one large collection. They get half of the reserve. |
| Reserve a large write's space on its own node only | Rejected. Primaries on two nodes each admit one, and every node stores both. The check multiplies by the node's copies instead. |
| Keep retrying a checkpoint at its first cut | Rejected. It has to write what `FLUSHALL` has deleted since. It moves its cut instead. |
| Restart a checkpoint whose files are complete | Rejected. Only the manifest is missing, and each restart would add files. |
| Lower the overhead threshold of compaction on a full disk | Rejected. Markers may all survive, so it might never end. Segments are selected by their garbage. |
| Demote a voter that has no room for an import | Rejected. The shard would keep two voters indefinitely. The attempt fails. |
| Stream deletions to a paused replica | Impossible. It cannot skip the log before them. A full sync replaces it. |

## A primary on a full disk

The first version handed over whenever the primary's node was marked full and a replica's was not. On a shared disk
the marks are set up to a second apart and at slightly different reserves, so the role would move for nothing. Now the full node waits
until every node has measured again, compares the replicas' free bytes with its own, and requests a planned handover
to the one with the most, if that is at least half as much again. Primary spreading skips full nodes.

On the VMs, a file that took all but 200 MB of the primary's disk caused 1.2 s of refusals, and no write was lost.

### Holding writes for the handover

Clients do not retry that error, so the fault test's rule `unexpected-error` failed. The wait came from the node's flag, which is set up to a second late, and from the 1.1 s for the other nodes to measure.

Each copy now acts when its own reserve is touched, and a node measures its free space when it is asked. The primary measures before and after the question, so a replica on the same disk never looks better.
Writes are held from the first moment. They are refused once no replica has 25% more than the primary's space and reserve, etcd fails, or 5 s have passed.

Two more cases were found by reading. A write that was admitted just before the disk filled failed at its commit; it is now routed again. And a new primary, whose predecessor is a full replica, refused writes until its other replica had connected; that
state now holds writes for its first second.

`WritesWaitForTheHandoverFromAFullDisk` leaves 0 or 256 KiB free, and requires `MOVED` within 2 s as the first reply that is not `OK`.
On three VMs under 2,000 SETs of 8 KiB per second, a file that took all but 200 MB of the primary's disk led to a handover within 0.25 s. No write was refused, and the longest took 31 ms (one run).
