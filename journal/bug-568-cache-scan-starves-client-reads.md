# Bug 568: the scan that fills a cold cache starved client reads on a throttled disk

Found in unreleased code by an independent tester (model), who tried to break the fixes of [bug 514](bug-514-throttled-fleet-stays-behind.md). Fixed; no tester has tried to break this fix.

**How it showed.** Three restarted nodes had four primaries each, and disks that capped IOPS and bandwidth. Small values that were read shared their segments with 16 KB values that were not. The reads were at 78% of the
IOPS cap, and doubled for 0.7 s. The backlog then grew for about 10 s. No request failed, and no answer was wrong.

| Longest stall, one figure per run | Without a scan (tester's runs) | Unpaced scan | Now |
| --- | --- | --- | --- |
| 600 IOPS, 30 MiB/s | 0.75 s | 5.0 s; 4.5 s; 4.3 s | 0.61 s; 0.72 s |
| 3,000 IOPS, 150 MiB/s | 0.31 s; 0.39 s | 1.11 s; 1.13 s | 0.08 s |
| 600 IOPS at 60% of the cap, no burst | 0.018 s | 2.2 s | 0.024 s, but no scan started in that run |

**Cause.** [The design](cache-filling.md) assumed that 16 reads of 256 KiB queue with the 48 small ones. But the 48 are per process and the 16 were per copy, and nothing paced them, so the scans took all of the
bandwidth. A scan also went on however little of what it read was live and small enough to cache.

**Fix.** Each small value that a copy reads from its own disk adds 24 KiB to the budget of that copy's scan. So all scans of a node together read at most 24 KiB per client read, without any state shared between
event loops, and the copies that miss most get the most. A scan that has read 4 MiB ends, for at least 10 s, if it has cached less than an eighth of its bytes.

Two options were rejected by reasoning. Pausing while client reads queue would stop the scan in the overload that it exists to end. A fixed number of reads per node would still take all of the idle bandwidth, and so
a throttle's whole quota for each period.

**Cost.** A cache fills more slowly: at 3,000 client reads/s by at most 70 MiB/s instead of 150, and less as the misses fall. [The measurement](cache-filling.md#result) shows one more second of backlog.

**Limit.** The node does not learn its bandwidth cap. A disk with less than about 30 KiB of bandwidth per operation, such as 16,000 IOPS with 125 MB/s, is limited by bandwidth during a scan, and serves fewer
client reads than its IOPS cap until the scan ends. That is reasoned, not measured.

**Tests.** `CacheFillingScenario.ScanReadsInProportionToClientReads` read 6.2 MB before the fix, against a limit of 4.1 MB. `ScanEndsIfItCachesFewOfTheBytesThatItReads` scanned 27 segments, against a limit of 9.
