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

## Left open

A primary does not know its replicas' free space. A replica on a fuller disk keeps appending until
that disk is full, and is then demoted. It can use up the reserve of a primary on the same disk.
