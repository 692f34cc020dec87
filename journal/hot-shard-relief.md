# Relieving a hot shard

## Problem

Bug 329: nothing moved load off a shard, `status` was healthy while its backlog grew, and `rebalance` planned no move for a shard with 41 times the reads of the others,
because it counted one second of writes.

## Measuring a slot

| Option | Verdict (reasoned) |
| --- | --- |
| Exact counters for every request | Rejected. The former write counter cost a cache line per request, and time per request needs two clock reads. |
| The loop's CPU time, divided by the slots' shares | Rejected as a weight. With batching it barely follows the request rate: see [load-balancing.md](load-balancing.md). |
| **The existing sample of 256 to 512 requests per second, and exact disk reads** | Chosen. A request outside the sample now does less than before, and a disk read adds one hash table update. |

Execution time is wall time, so it needs two guards. A request that has not suspended counts with at most 500 µs, because more is preemption. The time of those that have
suspended is scaled to what the port's tasks really ran after a yield. Without that, writers that wait for a checkpoint on one shard would look like 40 times the load.

24 s give about five samples per slot of a shard with 2,048. Choosing slots one by one would choose noise, and fragment the routing map. So ranges of a 128th of the shard move as a whole, in
classes of load per byte that are a factor of 4 apart. A slot with that much load alone is its own range.

## When to move

A threshold on the load would be wrong for every machine but one, so the trigger is a symptom: refusals, the median latency, a full thread or an overloaded node. A busy
machine causes those too. The guards against that are a least load, and that a receiver must have at most half the source's load: an even load moves nothing however slow it is.

A saturated shard serves only its capacity, so its load understates its demand. In a sale the hot shard serves 10 times the normal mean and the others 7, a ratio of 1.4. Refused requests therefore
count, but clients repeat them, and a slow machine would then look hot. The factor is capped at 1.6, below the ratio of 2, so a relieved shard always serves 25% more than its receivers.

A hot spot of 15 s must move nothing, and the relief must end within 60 s. That leaves a window of 24 s:

| Test | Catches |
| --- | --- |
| Saturated in 20 of 24 s | A hot spot that moves to another shard |
| Each of 32 slot groups counts with its least share in eight windows of 3 s, and the sum is at least a half | One that moves within the shard. Comparing only the first and the last window would miss one that alternates between two places. |
| The first and the last 3 s each have half the mean load | One that has ended |

**The third test was missing at first.** In the first run on processes, 13 s of a closed loop were followed by an even load. The node stayed `overloaded` for 18 s more, the mean over 24 s still
had the surge, and 65% of the shard's slots moved. The first form of the test, 60% in 6 s, still passed a surge of 17 s, which a hot spot with its backlog reached. The present one needs 20 s.

The mean also broke `rebalance`. Right after a bulk load it weighed that load, and left equal keys 24% from the mean; the reproduction of bug 111 showed it. A measurement now waits
2 s, and takes the last second if that has under a quarter of the mean. And at 500 requests per second, cold CPU caches made a small leaderboard outweigh a shard, so the load counts fully only from 10,000 per shard.

The primary writes two fields to its placement, at most every 5 s, and only when they change. The coordinator then measures the hot shards and eight candidates for each, not the cluster.

## How much

The source keeps the mean of itself and its receivers, but at least a quarter. With 240 shards the mean alone would move 90% of the data; a quarter leaves room for a demand of 3.5 times the capacity
without a second round, which would cost another 24 s. A receiver takes at most 4 GiB, one run of a migration, so a 150 GB shard is relieved in rounds of 32 GiB that each start from a new measurement.

## Measured

`bench/sale --scenarios hot-shard`, one run each, on a machine with a load average of 70 to 110 on 32 cores. Each node had half a core. The p99 under even load was 23 to 56 ms, so no run could meet the gates.

| Version | Hot shard | Relief, after the start of the steady load | Answered before, and after 60 s |
| --- | --- | --- | --- |
| Edges of 6 s | 600 MB | It started during a hot spot of 15 s, and took 28 s | 83%, 78% |
| Edges of 3 s, before admission control, multiplexing clients | 300 MB | The clients collapsed for good, so the shard stayed saturated. It took 11 s. | 0%, 0% |
| The same with pooled clients | 250 MB | 41 to 55 s | 52%, 99% |
| With admission control | 250 MB | None: the shard never counted as saturated | 65%, 57% |
| A median of 10 ms counts from a load of 25,000 | 250 MB | 26 to 40 s, and a small one at 61 s | 76%, 99.9% |

**The symptoms had a gap.** Under a CPU quota the thread is never 90% busy. The clients kept their backlog to themselves, so nothing was refused, and the median inside the server was 13 to 17 ms. The lower
threshold covers that case, but not clients with still fewer requests in flight. The share of wall time in which the loop is not idle would cover it; the runtime does not expose that yet.

Not measured: 1 GB on a quiet machine, and throttled links. Two changes are untried. A relief could export to all eight receivers at once instead of four. And its transfers are paced like any planned move, so
they may sink to the floor of 6 MB/s per node; the share of a repair would prevent that, at the expense of the exporters' other shards.

In the simulator, a shard whose link is asked for 1.6 times its bandwidth is relieved by one operation, and its median latency is below 10 ms after 60 s.
