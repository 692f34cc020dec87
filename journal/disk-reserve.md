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
