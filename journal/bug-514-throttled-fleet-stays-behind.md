# Bug 514: a throttled fleet stays behind for minutes after a cold restart or a lost machine

Found by an independent tester (model), limits, on separate machines. Partly fixed.

**How it showed.** At 8,300 writes/s per shard, a restart of all nodes left the shards on nodes with
two primaries 26 s behind after 215 s. Handovers then gave one node four of the eight primaries, and
two nodes none. After the loss of a machine, the writes had a median of 18 s.

## Causes and fixes

| Cause | Fix | Test |
| --- | --- | --- |
| A cold cache was refilled with one read per record | [It scans the segments with the most misses](cache-filling.md) | `CacheFillingScenario` |
| A cache that shrank for another primary or copy lost its most frequent items | [It evicts by priority](value-cache.md#a-smaller-capacity) | `ValueCacheTest.VaryingCapacityCostsFewMisses` |
| In an overload, the replicas' disks were used at a third of their cap, unless the throttle stalled | [Reads go to the shorter queue](peer-reads.md#in-an-overload) | `PeerReadScenario.OverloadUsesAllThreeDisks` |
| A node that only read for other copies was `overloaded`, and so got no primary back | The flag needs the node's own reads | `PeerReadScenario.NodeThatOnlyReadsForOthersIsNotOverloaded` |
| An evacuation ranked that flag above any load | It counts as 1.25 shards | `PrimarySpreadTest.OnlyNodeThatIsNotOverloadedDoesNotGetEveryPrimary` |

**Wrong guess:** that an overloaded disk is taken for a slow one. No later run on VMs had such a
handover, and none had four primaries on a node, so the last two causes are from reading and tests.
The handovers that we saw left nodes that were starved of CPU.

**A mistake on the way.** The scan first counted the names that expiry reads as misses. It then
cached keys that were about to be deleted, which a scenario with a backlog of those noticed.

## Result

Single runs of `bench/fleet` on seven throttled VMs, at 7,250 writes/s per shard, which is 70% of the
closed loop. The latency gate is about 19 ms, and the p99 at rest is 20 to 30 ms.

| | Before | Now |
| --- | --- | --- |
| Restart: writes/s once all shards serve; 58,000 are offered | 42,000 to 49,000 | 58,000 to 66,000 |
| Restart: longest backlog | 30 s, the clients' timeout | 23 and 27 s |
| Restart: normal after | 170 s | 100 and 105 s |
| A machine is lost: write p50 until its repair | 16 ms | 18 and 21 ms |
| The same, p99 | 420 ms | 63 and 105 ms |
| The same, time until no shard's p99 exceeds 250 ms | 33 s | 4 and 5 s |

At this load a loss left no lasting backlog before either. Its misses did not change: a node with an
old and a new primary had 0.144 to 0.148 per request in all three runs, since a replica caches what is
written. So the gain there is probably that of the reads' distribution. The loss at 8,300, which had
stayed 30 s behind, was not repeated. The second restart had the scan that fills the whole cache: 0.151
reads per request instead of 0.162, but no earlier end. One of its VMs lost 1.5 cores.

**The target, the gates after 5 s, is missed.**

- After a restart, the nodes read 1.4 GB of logs and indexes at the disk's 150 MB/s, so shards serve
  after 11 to 15 s. Even warm caches would then need 30 s for that backlog, at 70% load. The log's
  tail is [read twice](index-loading.md), and compactions begin while other copies still open.
- A scanned cache misses 0.135 to 0.17 values per request, and a warm one 0.10 to 0.13. That leaves
  15% of the IOPS for the backlog instead of 30%.
- After a loss, five disks run at 85 to 96% of their cap. A write then waits 2.3 ms for its reads,
  and 11.6 ms for its commit, beside the repairs.

## What stays open

Above the capacity, two kinds of client get a backlog instead of refusals.

- **A pool that limits its requests in flight.** The benchmark's 16 connections of depth 64 give a
  shard at most 100 ms of work. The other 30 s wait in the client, where no server can see them, and
  it repeats every refusal.
- **Multiplexers that connect with a backlog** above the socket's read-ahead, as after a restart.
  Flow control then hides when they sent, so they look exactly like parallel bulk loads, which must
  not be refused. We found no rule that separates them.
  `tests/known_bugs/cases/multiplexers_with_a_backlog_are_not_refused.py` is the expected failure.
