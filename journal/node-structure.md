# Threads, copies and memory within a node

## Problem

A node runs one event loop per core, yet the simulator must run the same code on one thread, and a copy must be able to stop at any
suspension point without leaving a task or a disk write behind. Choices without figures are reasoned.

## Between loops

| Option | Result |
| --- | --- |
| A shared table of copies under a mutex | The simulator would never exercise the locking |
| Each loop publishes its status periodically | `status` just after a failover could show the old primary as serving |
| **A call is a posted coroutine, and its result is posted back** | Chosen. The same path runs on one thread. |

One loop watches etcd and posts each immutable view to the others, so etcd sees one watch per node and not one per core.

A copy's components are local variables of one coroutine. Leaving it destroys them in reverse order, whether the cause is a removal, an
error or a cancellation, and the supervisor only sees the returned error code.

## Damaged copies

Deleting a corrupt copy at once frees the space for its successor. But if the other two copies fail before the sync ends, the damaged files
are all that is left, and one flipped bit has cost 150 GB. The directory is therefore renamed and kept until a linearizable read shows that
the shard has dropped that copy id. The cost is disk space for two copies meanwhile.

An I/O error does not count as damage. Reopening verifies the log again and finds real corruption, while re-seeding after every transient
error would turn a brief disk outage into hours of transfers.

## Memory

An equal split of `--memory` would stop writes on a large shard while a small one next to it spends its share on cache. Instead each copy's
budget is its own index size plus an equal part of the rest, recomputed every 0.5 s, and the limit on index growth applies to the node.

**A wrong guess** was that a fixed reserve of 24 MiB plus 15% covers what the budgets do not count. Four nodes with three copies each and
`--memory 192MiB` were loaded with 600 MB and a million members (52 MiB of indexes per node), then served 10,000 requests/s for 5 s. The
machine was shared, so the times are noisy.

| Version | Runs | Peak RSS of the nodes | Whole run | Write p99 |
| --- | --- | --- | --- | --- |
| Fixed reserve | 1 | 202 to 228 MiB | 32 s | 52 ms |
| With glibc's mmap threshold fixed at 128 KiB | 1 | 193 to 217 MiB | 66 s | 15 ms |
| With mimalloc preloaded | 1 | 201 to 222 MiB | 31 s | 4 ms |
| **With feedback from the RSS and `malloc_trim`** (not measured separately) | 2 | 167 to 180 MiB | 35 and 44 s | 50 and 28 ms |

Neither allocator change closed the gap, so most of it is probably live memory: flush and merge buffers, and the per-thread pools. The node
now measures its RSS and withholds the excess over 85% of the limit from the caches. That is a soft limit: a burst faster than the 0.1 s
feedback can still pass it. mimalloc's p99 deserves a measurement on a quiet machine.
