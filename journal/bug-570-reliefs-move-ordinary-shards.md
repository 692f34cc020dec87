# Bug 570: reliefs move half of an ordinary shard, and overload its receiver

Found by the developers, in the [main job on 180 throttled VMs](fleet-speed.md#the-full-size) at 253be1b4. Open. It was seen in one run.
No answer was wrong and no request failed.

**How it showed.** The fleet carried its normal load through a replacement and 30 migrations. Within 101 s the planner started eight reliefs, whose 25
migrations moved 5.8 GB. The one hot shard, with 25,100 writes/s, was not among them. The mean shard had 8,400.

| Shard | Writes/s before; after | Median p99 of a second before; after, ms | Note |
| --- | --- | --- | --- |
| 183 | 7,800; 3,800 | 52; 34 | Received 388 MB from later reliefs |
| 105 | 8,800; 7,300 | 58; 26 | Gave 894 MB to shard 217 |
| 162 | 9,100; 4,100 | 86; 152 | Received 626 MB from shard 40 |
| 64 | 11,600; 5,400 | 25; 25 | |
| 49 | 11,200; 7,800 | 40; 43 | |
| 200 | 13,000; 5,900 | 37; 28 | |
| 217 | 14,300; 7,000 | 36; 84 | Relieved 31 s after it had received shard 105's slots |
| 40 | 9,400; 6,600 | 32; 28 | |

So four of the eight became no faster, two were filled again, and one relief caused another. Five of the shards had just been the target of one of
the 30 migrations. The moved slots stay until a `rebalance`, and the budget of all reliefs is 5% of the cluster in ten minutes.

**Cause,** from the logs and the code, not confirmed by a change:

- `SaturationMonitor` takes a median of 10 ms inside the node for saturation, from a load of 25,000 on. An ordinary shard of this fleet has 30,000 to
  45,000, and disks at 85% of their read IOPS bring it close to 10 ms. During the migrations 121 of 240 shards were saturated, by that rule or as
  primaries of overloaded nodes. Neither rule says that the shard is hotter than others.
- A receiver must have at most half of the source's load. In an even fleet, that selects the shards that have just given slots away, as it did in all 25 migrations. One such receiver is
  enough, and then takes up to half of the source.

**Fix.** None yet. A relief could require a load well above the cluster's median, since a slow machine is a case for a handover. A shard that has just
given slots away should not receive any. `pinkv balancer pause` avoids it during planned moves.

**Test.** `BalancingTest.ReliefSparesAnOrdinaryShardBesideOneWithLittleLoad` is an expected failure for the second cause. The first has none.
