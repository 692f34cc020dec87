# Filling a cold cache with bandwidth

## Problem

A primary that has restarted or taken over refilled its cache with one read per record. On throttled VMs at 70% of the capacity, a restart of all nodes left shards 30 s behind, and latency was normal after 170 s
([bug 514](bug-514-throttled-fleet-stays-behind.md)). All that time the disks did 3,000 reads/s, but only 2 to 3 of their 150 MB/s for clients. One primary's cache is 1 to 2 s of that bandwidth. The hard part is to know what to read.

## Options

| Option | Verdict |
| --- | --- |
| Read 50 KB around each miss | Reasoned: sections are ordered by slot, so within a segment the neighbours are a random sample. It would fill the cache as fast from useless segments as from good ones. |
| Scan the newest segments | Our first idea, since they hold the recent writes. But a compaction's output is the newest file too, and a key that is only read stays where it was loaded. In the local fleet the best segment was the *oldest*. |
| Scan everything for keys with a high count | Reasoned: a restart loses the counts, and the scan takes 10 s for two shards of 1 GB and half an hour for two of 150 GB. |
| Save the cached keys with each checkpoint | Reasoned: a new format and steady writes for a rare event. A replica's list would lack the keys that are only read, and the records would still be scattered. |
| Copy another copy's cache | [Exists](peer-reads.md#warming-a-cache) for planned replacements. After a crash the only warm cache is gone. |
| **Count the misses of each segment, and scan the one with the most per byte** | Chosen. It needs no stored state, so it also covers failovers, planned handovers and a migration's target. A few hundred misses are enough: one shard's segments had 0 to 32 of the first 190. |

`CacheFiller` starts only if the disk is above 75% of its learned IOPS cap and the cache is clearly not full. So a fast disk and a full cache never scan, and a cold read pays one increment. It stops when the
memory is full. Scanned values get the priority of a key that was written once, so any value that is used displaces them.

It is not paced by the background scheduler, which would slow it most when it is needed. Instead it may read 24 KiB for each small value that its copy reads from the local disk, in steps of 256 KiB.
All scans of a node then take at most 9% of the operations, and half of the bandwidth of a disk with 3,000 IOPS and 150 MiB/s. A scan ends after 2 s without budget. After 4 MiB it also ends, for at least 10 s, if it has
cached less than an eighth of the bytes that it has read.

The first version had 16 unpaced reads per copy. With several primaries on a node, that [starved the clients](bug-568-cache-scan-starves-client-reads.md).

## Safety

A record is cached only if the key's entry still refers to that file and offset, which is checked again after each read. Its chunk, its own checksum and its key's digest are verified. An error ends the scan for
10 s and is not reported, because the scrubber and the requests find the same damage. `CacheFillingScenario` tests the selection, replaced records, the two bounds, and the two cases that must not scan.

## Result

Three restarted nodes with four primaries each, 400,000 values of 100 bytes, throttles of 600 reads/s and 30 MiB/s, and uniform reads at 130% of that cap. One run each, at the same time on a busy machine:

| Scan | Longest stall | Stalls of at most 25 ms from | A node reads under 20 values/s from |
| --- | --- | --- | --- |
| Unpaced | 0.50 s | second 2 | second 3 |
| With the budget | 0.74 s | second 3 | second 6 |

**All of the following figures are of the unpaced version, and were not measured again.** Expect the scan to take at least twice as long.

Six nodes as processes on a busy machine, with cgroup throttles of 600 reads/s and 30 MB/s. Eight shards of 85 MB in segments of 6 MiB, caches of 13 to 30 MB, and 17,000 requests/s, which is about
65% of the capacity. All nodes restart, and the load begins when they serve. Single runs, of this change alone:

| Write p99 after | 2 s | 5 s | 6 s | 10 s | 19 s |
| --- | --- | --- | --- | --- | --- |
| Before | 0.9 s | 2.1 s | 2.3 s | 4.6 s | 8.2 s |
| Now | 0.9 s | 0.17 s | 26 ms | 18 ms | |

That version stopped at two thirds of the capacity, where the cache begins to select. At 19,000 requests/s, in three alternating runs, filling all of it lowered the cold reads of seconds 10 to 14 from
13,400, 13,700 and 14,600 to 12,200, 13,400 and 13,600. The longer scan delayed the recovery by 1 to 2 s in three of five pairs, but the shorter one once left a backlog that grew.

On throttled VMs with 1 GB per shard, the shorter scan took 3 s. A node with two primaries then missed 0.17 values per request instead of 0.20, and one with a single primary 0.135 instead of 0.27.

**Where it gains little.** With segments of 12 MiB, which is about a whole cache, and data that several runs had mixed, the same load was still 4 s behind after 24 s. The best segment has only about four times the
mean density of misses, so the result is a cache of recent writes and not one of the most frequent keys. Counts per key could select within a segment after a failover; that was not built.
