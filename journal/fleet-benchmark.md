# A benchmark in the shape of the fleet

## Problem

Every earlier figure came from one shard with a node to itself, or from SETs on data that fits in memory. Four copies on a node share its disk budget, its memory and its cores, and that is where
0.2.0 fails: 3,850 writes/s per shard on throttled disks, against a need of 8,300. [docs/fleet.md](../docs/fleet.md) describes the result.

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
- **A restart unbalances 0.2.0.** After all nodes had restarted, two of six had all eight primaries, and kept them for `primary-spread-delay`. Compare builds on fresh clusters, or read the `primaries` column.

## Version 0.2.0

Servers are 4-core VMs, with the node on two cores. Three runs each, one after another on the same data.

| | Measured |
| --- | --- |
| Throttled, closed loop | 3,861, 3,847 and 3,887 writes/s per shard, at 0.23 disk reads and 0.26 to 0.27 disk writes per request. The two nodes with two primaries sit at 3,000 reads/s. |
| Throttled, open loop, one run each | At 650 writes/s per shard every shard meets the gates, barely (p99.9 59 ms). At 1,300 none does, and the worst has a p99.9 of 81 ms. At 2,600 the worst p99 is 18 ms in one run and 55 ms in another. |
| Moves at 2,600, one run | A replacement takes 117 s at 56 MB/s. The worst shard's p99 is 36 ms in it, 31 ms in a migration and 49 ms in a rebalance. |
| One 8-core VM, 8,300 per shard | 10,650, 10,550 and 11,620 writes/s per core; 2.9 to 3.1 cores; 0.46 to 0.58 disk writes per request |
