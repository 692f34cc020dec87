# Giving the overhead back to the caches

## Problem

The primary of `bench/moving-shard --shard-size 1300MB` has 325 MB, and its caches were at their
minimum of 5 to 7 MB. About 92 MB were booked as overhead, and nobody knew what they consisted of
([earlier](memory-shares.md)). All figures here are from single runs on a busy machine with the data
on tmpfs. They are sizes and counts, so the load matters little.

We preloaded a library that attributes live heap bytes to call stacks, and sampled the resident size
every 50 ms.

| Part of the resident size | MB |
| --- | --- |
| Key tables; section lists and chunk checksums; range indexes | 135; 14; 11 |
| Code | 15 to 18 |
| Log tail; the range index's memtables and the caches in their unused share | Up to 11 each |
| Free lists, huge-page reserve, small-block arena, receive buffers | Up to 8; 4; 2; 2 |
| Free heap pages that are still resident | 20 to 35 |
| **Spikes, about every 10 s** | **35 to 40** |
| A reserve for the flush buffer, of which checkpoints used 1 to 4 | 10 |

The budget follows a rise at once and forgets it over 30 s, so the caches always paid for the spike.
Each spike was one compaction. A merge of 32 small segments had a read buffer of 650 KB for each, which
are 21 MB, and also 4 MB of survivors, 3 MB of retained buffers and 4 MB of output buffers.

## What was tried

| Change | Cache, MB | Peak resident, MB |
| --- | --- | --- |
| None | 5 to 7 | 303 to 308 |
| jemalloc with one arena, alone | 13 | 311 |
| One glibc arena and a fixed `mmap` threshold of 128 KiB, alone | 25 | 308 |
| **A compaction's read buffers share a third of a flush buffer; a quarter of the survivors and half the worker step; a flush reserve that follows the length of the log** | 24 to 31 | 301 |
| The same with one arena and the fixed threshold | 39 to 42 | 299 |
| **The same with one arena only** | 38 to 42; 28 to 32 in a second run | 296; 301 |

The fixed threshold adds nothing to the single arena. It costs 15,000 to 20,000 page faults per second
during a load, against 2,000, and would map every large reply. Only a node with one thread gets the
single arena: sharing one between loops was not measured, and nodes with many cores have more memory.

The smaller buffers cost a merge of many inputs up to five times the reads: one for each 128 KiB. That
is about 80 per second at 10 MB/s of compaction, against 2,000 or more that the larger cache saves. A
node with a flush buffer of 32 MiB keeps reads of 1 MiB for up to ten inputs.

**A wrong guess.** A shrinking value cache drops whole chunks with their access counts, so we expected
a budget that follows peaks to cause misses by itself. A fixed budget of the same size read as often:
0.29 per request with 33 MB, against 0.28 to 0.29 with 24 to 38.

## Not done

| Option | Why not |
| --- | --- |
| A smaller reserve for bursts, or ignoring short peaks | It would give 8 MB, or under 0.01 reads per request. The reserve is what keeps an unforeseen burst within `memory`. |
| No chunk checksums in memory for salted files | 6 MB. Compactions, repairs and the scrubber would have to read the directory first. |
| A shorter log tail | At the target rate, two checkpoints' log fills it, and it saves the flush its reads |
| A tighter key table | Reasoned: 10 to 15 MB, for longer probes on every request |

## Result

On an idle VM, in a sync, three alternating runs of [the main job](moving-shard.md):

| | 0.4.0, at 20,000 requests/s | Now, at 40,000 | Aim |
| --- | --- | --- | --- |
| Cache, MB | 5 to 14 | 28 to 32 | 60 |
| Disk reads per request | 0.32 to 0.35 | 0.29 | 0.22 |
| Peak resident size of any node, MB | 309 to 314 | 310 to 314 | The same |

**Both aims are missed.** What remains is spread out: a second heap profile showed no single item
above the 14 MB of the log tail and its pages, and spikes of about 15 MB. Misses fall only with the
logarithm of the size, so by our estimate 0.22 reads would need about 100 MB.

## Nodes with several loops

A [fleet](release-at-scale.md) node has two loops and 1 GB, and its tail latency depends on its cache.
Its caches had 280 to 310 MB, and 200 to 290 after a backup. A node that had given up all its copies
still held 215 MB. Its memory map showed twelve arenas with 8 to 60 MB each. `malloc_trim` releases the
free top of the main arena only, and glibc raises the threshold at which `free` does so for the others
to twice the largest block that it has unmapped.

Each node of one cluster on 4-core VMs got other settings, at 8,300 writes/s per shard. The overhead is
the resident size without indexes and caches, in seven samples over 90 to 150 s with a migration. The
last five rows are from a second run, after a restart and without the throttle.

| Arenas; `mmap` threshold; trim threshold | Overhead, MB | Page faults/s |
| --- | --- | --- |
| glibc's defaults | 215 to 265 | |
| 2; default; default | 133 to 163 | |
| 1; default; default | 89 to 136 | |
| Default; 1 MiB; 1 MiB | 96 to 121 | |
| 2; 2 MiB; 4 MiB | 70 to 119 | |
| 1; 128 KiB; 1 MiB | 40 to 55 | |
| The same, two nodes | 64 to 85 | 1,000; 4,500 |
| 2; 128 KiB; 1 MiB | 75 to 103 | 3,100 |
| **1; 256 KiB; 2 MiB** | 35 to 87 | 3,300 |
| 1; 512 KiB; 2 MiB | 75 to 88 | 3,400 |
| 1; 1.5 MiB; 4 MiB | 75 to 99 | 300 |

The chosen row gave a node with two primaries 440 to 460 MB of cache, against 230 to 270 with the
defaults. The nodes' CPU times differed by their VMs more than by their settings; 3,300 faults are
about 1% of a node's time (reasoned). A request or reply of 256 KiB or more now costs page faults too, so
only nodes below 4 GiB get the settings, with an arena for four loops. Contention between more than two
loops was not measured.
