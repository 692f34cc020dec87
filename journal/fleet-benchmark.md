# A benchmark in the shape of the fleet

## Problem

Every earlier figure came from one shard with a node to itself, or from SETs on data that fits in memory. Four copies on a node share its disk budget, its memory and its cores, and that is where
0.2.0 fails: 3,850 writes/s per shard on throttled disks, against a need of 8,300. [docs/benchmarks.md](../docs/benchmarks.md) describes the result.

## Choices

| Question | Chosen | Alternative |
| --- | --- | --- |
| How do load hosts agree? | Each runs the same steps from its own command line, and they exchange only samples and decisions at barriers | A coordinator that sends commands needs an agent on each host. A fixed timetable had slipped in the [second 180-node run](scale.md). |
| A shard's percentile over two generators | Merged histograms | The worse generator's value is wrong after a rebalance, when a generator sends a shard only a few requests |
| Generators at 240 shards | Two for each eight shards, confined to their slots | With all 60 generators on all shards, a primary would have 480 connections and one request per packet, which is not the small fleet scaled up |
| When was the machine lost? | The gap in its echo probe, to 20 ms | A time given by whoever injects the fault needs synchronized clocks |
| When has the cluster recovered? | At the first five seconds in which every shard meets the limits | The last bad second is decided by the noise of a VM a minute later. The number of bad seconds is reported too. |
| How much migrates? | A quarter of a shard | With half, the target carries 1.5 times the rate that the trial claims |

## Wrong at first

- **The gate was 200 ms wide.** The limit is 10 ms plus twice the idle round trip's p99, which was taken from all probes of two seconds before the load. Both load hosts paused for 100 to 190 ms about two seconds after
  a generator had exited, probably while the hypervisor took its freed memory back. The idle p99 came out at 60 to 104 ms, and 0.2.0 "passed" at 2,600 writes/s per shard with a p99 of 55 ms. It is now the median of the p99 of each server and second: 3.7 to 5.3 ms.
- **The same pauses followed each start of a generator**, which frees its copy of the model file: every 2.1 s for 6 s, on all of a load host's probes at once. They put every shard's p99.9 at 100 ms. A trial now settles for 10 s.
- **The hot shard's generator limited itself.** With eight connections of depth 64, 29,000 requests/s need a latency below 18 ms. At 45 nodes it fell 14 s behind, while the other generators of that shard saw 40 ms. It now has 32 connections, the same load on each as elsewhere.
- **A restart unbalances 0.2.0.** After all nodes had restarted, two of six had all eight primaries, and kept them for `primary-spread-delay`. Compare builds on fresh clusters, or read the `primaries` column.

## Version 0.2.0

Servers are 4-core VMs, with the node on two cores. Three runs each, one after another on the same data.

| | Measured |
| --- | --- |
| Throttled, closed loop | 3,861, 3,847 and 3,887 writes/s per shard, at 0.23 disk reads and 0.26 to 0.27 disk writes per request. The two nodes with two primaries sit at 3,000 reads/s. |
| Throttled, open loop, one run each | At 650 writes/s per shard every shard meets the gates, barely (p99.9 59 ms). At 1,300 none does, and the worst has a p99.9 of 81 ms. At 2,600 the worst p99 is 18 ms in one run and 55 ms in another. |
| Moves at 2,600, one run | A replacement takes 117 s at 56 MB/s. The worst shard's p99 is 36 ms in it, 31 ms in a migration and 49 ms in a rebalance. |
| One 8-core VM, 8,300 per shard | 10,650, 10,550 and 11,620 writes/s per core; 2.9 to 3.1 cores; 0.46 to 0.58 disk writes per request |

## At 45 nodes, throttled

One run with 60 shards, the hot spots and 8,300 writes/s per shard, on a build before cache warming and before the correction of the bandwidth quota. The limits were 26.5 and 66.5 ms. Answers were checked, but the data was not read back.

| Phase | Shards within the gates | Median shard's write p99 | Notes |
| --- | --- | --- | --- |
| At rest | 17 of 60 | 29 ms | 0.127 disk reads per request; nodes with two primaries sit at the cap. The echo's p99 is 16 ms. |
| The hot shard's node paused for 20 s | | 31 ms | Longest stall 1.6 s. A shard on another node had a backlog of 1.5 s. |
| A replacement and 8 migrations | 6 | 36 ms | A migration's target had a backlog of 1.5 s. The replacement had moved 3.9 of 6.2 GiB after 93 s, and had not ended after 150 s. |
| A rebalance, cut off after 50 s | 3 | 41 ms | The primary that moved to the spare's cold cache was 4 s behind for the remaining 22 s |

So the throttled fleet carries the rate with no headroom, and the large run was unthrottled.

## At 180 nodes

The figures are in [docs/performance.md](earlier-measurements.md#the-fleet-at-180-nodes). The cluster was healthy within 35 s of its start, loaded 240 GB in 3.5 minutes, and served 11.5 million requests/s in the closed loop of its warm-up.
The warm-up was cut off at 60 s, with 0.136 disk reads per request and still falling. No process exceeded 959 MB of its 1 GB.

The [earlier run](scale.md) had guessed that slow VMs explain the shards that miss the gates, without matching them. At rest:

| Cores withheld from the primary's VM | Shards | Within the gates | Median write p99, ms |
| --- | --- | --- | --- |
| Below 0.05 | 120 | 111 | 18.5 |
| 0.05 to 0.2 | 64 | 52 | 20.8 |
| 0.2 to 0.5 | 45 | 29 | 24.3 |
| More | 11 | 2 | 30.8 |

That explains most misses, but nine shards miss on quiet VMs; their replicas' and generators' VMs were not matched. Load does not explain them. No node used more than 0.6 cores, 99 of 120 shards passed on nodes with two primaries and 95 of 120 on nodes with one,
and the hot shard, at 25,100 writes/s, had a p99 of 17 ms. All but four shards met the p99.9 limit. The median shard's p50 is 9.8 ms, of which two tunnelled round trips are about 6.

The 194 shards of this run and the 214 of the earlier one are not comparable: that load was SETs in memory. Its median p99 was 18 ms, against 21 now.

- The paused node's two shards stalled for 0.7 s. The recovery gate still reports no recovery, because in every second some other shard exceeded a limit. On these VMs that gate says nothing about a large cluster.
- The script's bandwidth gate passed with 275 MB/s, but that includes the 30 concurrent migrations. The replacement alone ran at 96 MB/s.
- Until the pause, 31 primaries moved besides the replaced node's two, most in chains of three or more. Their effect on latency was not isolated.
- The read-back took 6 minutes, which left no time for `pinkv verify`.

## The gate widened again

On 7 VMs, a load host's pauses covered two of the three idle seconds, and the limit became 129 ms. The
idle round trip now comes from each server's best second. [Where the time goes](where-the-time-goes.md)
has the later runs.
