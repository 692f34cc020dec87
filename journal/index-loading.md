# The loader sorts instead of inserting

## Problem

A copy with 60 million keys took 12 s to open, and one with 200 million took 49 s. The same load ends every sync and import. The goal was four times sooner.

A profile of 0.2.0 on a VM showed two costs. Inserting took 35% of the samples, on one core: with 900,000 keys per slot a table no longer fits in the CPU cache, which the
earlier microbenchmark's tables did ([restart-speed.md](restart-speed.md)). Clearing new pages took 47%. These VMs return free pages to their host, so a first touch is a
page fault there too. We had expected 2 ns per key for that.

Elections are not the problem: the first write is acknowledged 0.1 to 0.5 s after the last copy opens, if there is little to replay. A shard waits for its slowest copy,
because after a restart of all nodes none is trusted.

## Options

| Option | Result |
| --- | --- |
| Load slots on demand | Reasoned: the log's tail touches every slot, and a primary must replay it before it serves. Each slot would need its own deferred replay. Not built |
| An image of the tables | Reasoned: 34 instead of 15 bytes per key to read, the same page faults, and checkpoints that grow with the shard |
| Sections sorted by digest, merged at load | Reasoned: a merge of 800 files costs ten comparisons per entry, old files need another path, and every flush pays for the sort |
| Insert on several threads | Reasoned: the entry pool moves arrays of other tables, and an import shares it with the live index |
| **Radix sort on workers, copy on the loop** | No format change. See below |

A worker decodes a slot's index entries twice: to count them for each partition of the table, and to scatter them. Decoding again is cheaper than a second array of
28 bytes per entry. It then sorts each partition in the cache, by a counting sort and an insertion sort. Both are stable, so the last entry of a key decides. It also
touches the huge pages that the tables will need. The loop only copies sorted entries into arrays of their final size.

Four of 32 slot ranges are in progress at a time. A slot with more than a sixteenth of all index bytes takes several batches, which are merged partition by partition.

## Measurements

Seconds until a copy is open, after SIGKILL, in three alternating runs on the same files. The VMs shared their hosts with other benchmarks.

| Data | Machine | Before | After | Ratio of medians |
| --- | --- | --- | --- | --- |
| 200 million keys, 68 slots | 4 cores | 49.2, 44.3, 50.4 (dc1e1e0) | 12.1, 11.6, 11.9 | 4.1 |
| 60 million keys, 68 slots | 8 cores | 11.6, 11.7, 12.1 (0.2.0) | 5.1, 3.2, 3.0 | 3.7 |
| 5.8 million keys and 3 million members, 16,384 slots, 4.2 GB | 8 cores | 1.47, 1.58, 1.59 (0.2.0) | 0.67, 0.60, 0.61 | 2.6 |

The first row has the new loader alone. The others include the overlapped log recovery. CPU time fell from 56 to 22 s in the first row, about half of it now in the kernel.
Peak memory rose by 1 to 2% in the first two rows.

All three copies restarted together on one 8-core VM, until the first acknowledged write:

| Data | 0.2.0 | After | Ratio |
| --- | --- | --- | --- |
| 60 million keys | 15.6, 12.3, 13.1 | 6.1, 6.3, 5.3 | 2.1 |
| The mixed data, killed under load | 3.2, 2.8, 3.3 | 2.3, 2.8, 2.8 | 1.2 |

**Both miss the goal.** The first is limited by new pages. Three earlier runs on a busier host took 8.0 to 10.9 s, which is 0.6 to 0.8 GB of them per second, and clearing
them was over 60% of the busy time. User CPU time is about 60 ns per key over all threads. In the second, a copy opens in 1.3 s, and replaying the log takes another 1 to 1.4 s.

## The log's tail

| Change | Why | Own gain |
| --- | --- | --- |
| The log and the range index are recovered while the keys load | They wait for the disk, and the keys for CPU | Not measured apart |
| Replay reads the next 1 MiB while it applies one | The read and the work take about as long | Not measured apart |
| A checkpoint after 2^20 key records, or after a 64th of the key count if that is more | 256 MiB of tiny records are five million, and replaying one costs ten times as much as loading a key | A bound, by reasoning. Records of 256 bytes or more reach the byte threshold of a small shard first |

Still open: recovery reads the tail once to verify it and once to replay it, and replay starts only after the election.
