# Cold reads from other copies

## Problem

In the fleet shape, 8,300 writes/s per shard are 115,000 requests/s, and six disks give 18,600 reads/s. Eight primaries on six nodes leave two nodes with two, and each of those needs about 3,700 reads/s even
with the [larger](memory-shares.md) and [better](value-cache.md#admission-by-frequency) cache. The other four need 1,500. After a failover one shard alone needs more than a disk has.

## Where a value is cached and read

| Option | Result |
| --- | --- |
| Hash each key to a home copy, which caches and reads it | Reasoned: even disks and caches, about 0.006 fewer reads per request than below. But two thirds of all misses pay a round trip, which is 3 ms here and delays the connection's later replies, and one machine pays CPU for nothing. |
| Balance the read rates at all times | Reasoned: the same costs at any load |
| Read elsewhere only while the local disk stalls | Reasoned: needs no estimate, but the throttle then stalls the range index and the flush every 100 ms |
| **The primary caches, and spills what exceeds its disk's cap; late reads are hedged** | Below. On a fast disk, and between copies on one host, no message is sent. |

## Safety

A reply that is older than the primary's record would make HINCRBY lose a write. The request is the `RecordAddress` of [record repair](record-repair.md): the key's digest and an interval of log addresses in which its record did not
change. The other copy answers only if its own record is current somewhere in that interval, and its log is the requester's. No role, epoch or clock is involved, so the protocol models need no change. A copy that lags, as the
one on the delayed feed does for 50 ms after the primary begins a checkpoint, misses at once instead of waiting.

One hazard is local: a key may change while its request is out, and the late reply must not be cached as the new version. A `PeerRead` therefore belongs to one version, and the read starts again if the entry has moved.

One simulator seed in five runs with minimal caches and slow disks. The mutation `read-stale-peer-record` drops the interval's first address, and `PeerReadScenario.LaggingCopiesDoNotReturnTheirOlderRecord` then reads the old value.

## Learning the cap

Linux's throttle grants a quota per 100 ms, so the completions between the first and the fourth stall of a series give the cap: 3,008 and 3,123 on two nodes with 3,000 IOPS. The node spills above 87% of it, and leaves the rest to flushes, compactions and
the range index, which the meter does not see. After a minute the estimate grows, so a cap that has gone costs nothing for long.

| What failed | Evidence | Fix |
| --- | --- | --- |
| One series during background reads gave 1,300, and held for a minute | That node read 1,130/s, less than its own demand, while two shards that have a copy on it queued for 6 s | The estimate returns to the highest recent one within seconds, never stays below the sustained rate, and a stalled requester ignores it |
| A read that was spilled to a paused copy could not be hedged, because it was still pending | 398 ms instead of under 50 in the simulator | Any number of requests per read |
| Unlimited hedges | Reasoned: on a saturated node every read is late, and would be done twice | One hedge per 20 reads |
| Spilling above 75% | Not a failure, but each node with two primaries sent 1,300 reads/s away while its own disk had 700 to spare | 87% |
| Leaving out a copy that is being replaced | Reasoned: the fleet loses a disk for the whole replacement | It serves reads if the requester has met a cap |

## In an overload

The rules above compare rates, which fails once every disk is at its cap. In the simulator, 50 serial clients got 1,000 reads/s from three disks of 600 with a token bucket. Linux's throttle hid this, because it
stalls, and a stalled requester already ignored the rates.

| Step | Reads/s |
| --- | --- |
| A copy that is slower than 40 ms stays in use if the local queue is longer, and its reply is awaited for twice that queue's time | 1,000 |
| A reported utilization decays. It was usually the requester's own burst, and had excluded the copy for 200 ms. | 1,620 to 1,700 |
| A local queue of over 40 ms counts as a stall | 1,800 |

We expected the first step to be the fix, and it gained nothing alone. With a primary's disk of 100 reads/s, the last step raised the rate from about 700 to the full 1,300.

## Warming a cache

The first replacement at 8,300 writes/s per shard held for 200 s and then collapsed: the new node inherited two primaries with empty caches, and their p99 reached 13 and 18 s. A sync sends files, so the receiver has seen neither the values nor the writes that would tell which are hot.

| Option | Result |
| --- | --- |
| Send the new primary's misses to the old one's cache | Reasoned: that copy is removed 0.1 s after the handover |
| Scan the own segments | Reasoned: the receiver has no access counts |
| **Copy the primary's cache, frequent items first, and postpone the handover meanwhile** | No backlog: p99 of 21 ms on the inherited shard, and at most 65 ms in the seconds of the handover. That run's new node inherited one primary and not two, so the comparison flatters it. |

A page is current at one applied address, and the receiver takes an item only if its own record is no newer. The mutation `adopt-stale-cached-value` removes that test. The first version copied the whole cache after every restart, which doubled what a migration's scenario
test allows its source to send. Now only the successor of a leaving primary takes more than the frequent items.

The target of a migration, and the successor in a move that the planner or an operator requests, start cold and [scan their segments](cache-filling.md). The second could use the same transfer, but that would delay each such move by up to 20 s. The first
runs had seven moves by the planner in ten minutes, and each lost a cache: reads per request rose from 0.128 to 0.149 after three of them.

## Result

`bench/fleet` on nine 4-core VMs, 3,000 IOPS per server. The builds also contain the other changes of that day. The versions ran one after the other on the same VMs, not alternately.

| | 82409a0 | Now |
| --- | --- | --- |
| Closed loop, writes/s per shard | 3,563, 3,591, 3,695 | 8,427, 8,775, 8,856 |
| Its disk reads per request | 0.242, 0.237, 0.234 | 0.145, 0.144, 0.142 |
| 8,300 per shard, open loop: worst shard's write p99 | Not sustained | 30, 29, 168 ms; the median shard's 27, 23, 25 ms |
| Its disk reads per request | | 0.134, 0.125, 0.124 |
| The same during a replacement, one run | | 41 ms, p99.9 57 ms; 31 MB/s |
| The same during a migration, one run | | 38 ms, p99.9 62 ms, but **it did not finish**: 6 MB/s, and cancelled after 4 minutes of catching up |

The closed loops followed a restart and 200 s of throttled warm-up, and the planner moved two primaries during them. One shard had 1.25 times the mean load, left by an earlier migration. The generator reported wrong answers for 82409a0, through our mistake: the start of another load had overwritten about 480,000 of its sessions with their first version.
With an unthrottled warm-up and even slots, one closed loop of an earlier build gave 9,871.

**The target is missed.** The rate is carried, but the p99 limit was 20 to 24 ms and no run met it on all shards. At 3,000 writes/s per shard, with no read sent elsewhere, p99 was 20 to 33 ms too: a request crosses the VMs' network twice, and the echo probe's p99 was 7 to 12 ms under load.
The disks run at 75 to 95% of their cap, which leaves moves too little. The migration's catch-up was paced at about the rate at which the source's log grew; that has been changed since, but not measured again.

### Each change alone

No switch exists, so these come from replaying the fleet's keys through the real caches, and from arithmetic on 3,100 reads/s per disk. Background reads add about 0.01.

| Change | Misses per request | Capacity, writes/s per shard (computed) |
| --- | --- | --- |
| 0.2.0 | 0.23 to 0.24 (measured) | 3,800 |
| Frequency alone, at 32 MiB | 0.21 instead of 0.25 | 4,500 |
| Memory shares alone, at 200 MiB | 0.147 | 5,700 |
| Both, after 4 and after 10 million requests per shard | 0.122; 0.108 | 6,800; 7,500 |
| Reads from other copies alone | 0.235 | 5,700 |
| All three | 0.122; 0.108 | 10,100; 11,300 at the full cap |
