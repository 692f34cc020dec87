# Short turns under overload

## Problem

Near saturation, a turn of the moving shard's primary takes 3 to 4 ms, half of it in the kernel. A request needs about five turns: it is received, reads the disk, waits for the requests
before it, commits, and is answered. Its median latency was 10 to 20 ms, although the disk and the replicas need about 2 ms. The latency gate therefore holds only up to about half of the
closed-loop rate.

## The design that we tried

Finish started requests before starting new ones. A turn admits about 256 µs of new work, and the other connections wait in one queue, where their input accumulates into a larger batch.
A request should then wait once, instead of once per turn. A second change makes a read wait for the first write behind it on its connection, so that both share a send.

`experiments/admission-queue.patch` has both, and applies to commit `ec124efb15b1`.

## Result

Separate runs could not resolve it: the machine's speed varied by 20% from one to the next. So one server switched between the variants every 1.5 s under a steady load, without a move, on an 8-core VM
that serves 50,000 requests/s in a closed loop. Cells are the medians, over 27 intervals of 250 ms, of the write p50 and p99 in ms.

| Requests/s | Unchanged | Shared send | Queue | Both | Both, 512 µs |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 12.9, 28 | 10.8, 27 | 10.7, 28 | 8.7, 22 | 8.8, 21 |
| 40,000 | 18, 36 | 19, 35 | 14, 39 | 11, 37 | 15, 37 |
| 50,000 | 49, 89 | 26, 45 | 28, 54 | 14, 43 | 35, 69 |
| 30,000 without the leaderboard; 35 intervals | 4.2, 12.2 | | | 4.7, 13.8 | |
| 16,000 on the leaderboard alone; 25 intervals | 4.5, 12.8 | | | 4.6, 12.2 | |

## Choice

Rejected. It lowers the median under overload by a third or more, but near a p99 of 10 ms it changes nothing, so the highest rate within the gates stays the same. It also costs up to 6% more CPU time over
all copies, probably because short turns commit more often. The limit is the primary's 10 µs or so of kernel time per receive and send, which no order of work removes.

## Repairs

Age alone was the wrong order: a migration can wait for the voter that a younger sync replaces. [Repairs now rank first](bug-051-migration-blocks-repair-sync.md).
