# The link controller

## Problem

At [180 nodes](where-the-time-goes.md), migrations took 4 to 8 times as long as their links needed,
and the pacing of the link accounted for most of that. The traces showed three causes.

| Cause | In the trace |
| --- | --- |
| A slow start | The rate stayed at 11 to 14 MB/s for 3 to 4 s, because an old congested rate was there. Each of the four nodes of a migration's chain then needed seconds more. |
| A slow decrease | Three windows of 100 ms, then 12% each. On a link of 200 Mbit/s a write waited 0.3 to 1.5 s (bug 327). |
| Probes | They adopted a repair's own queue as the baseline |

The link shared its controller with the disk, which knows only a latency and has to guess what that
would be without background work. A link's queue can be measured.

## Design

Each message of a log stream gives the delay in each direction beyond that stream's base. Each
direction of the node has a controller, which pools those of all streams.

| Choice | Why |
| --- | --- |
| The lowest octile of 20 ms, over all streams | A full link delays every message. One slow peer or a busy loop does not. Per stream, 16 samples took 64 to 400 ms. |
| Two windows above the target, and not falling | One stall fills one window |
| The congested rate from the queue's slope | The first overshoot is corrected in one step |
| No decrease until the messages of the last one have passed | With a fixed single window, the start decreased twice, and the simulated link was 81% full in its second second |
| Doubling in 200 ms, far from the congested rate | An earlier quick start had failed with windows of 100 ms. With 20 ms, the simulated queue stays below 25 ms. |
| No probe | The base is the minimum of a minute, and each decrease empties the queue |
| The target rises with the delay without transfers, by 6 ms at most | A machine that is short of CPU delays most messages |
| A repair's floor yields at a standing queue of 4 ms, not 15 | The receive windows keep the queue near 14 ms, so it never yielded. A node that received two repairs had a round trip of 10.7 ms and a write p50 of 52 ms. |

## Wrong guesses

- **A target of 1 ms on the lower quartile.** On throttled VMs the delay is a step: 1.5 ms at any rate
  from 31 to 50 MB/s, which is one frame, and over 2.5 ms at the link's limit. The rate therefore
  wandered below that limit, and on a machine that lost 1.5 cores it fell to the floor: one migration
  took 80 s. The target is now 2.5 ms.
- **That the link was the only limit.** With it gone, unthrottled migrations still took 13 to 15 s,
  and the disk's controller held them at 60 MB/s for log writes that had gone from 0.5 to 1 ms. A
  commit also waits for a round trip, so that controller's tolerance is now the round trip, between
  0.5 and 2 ms.

## The disk's two controllers

`RepairUsesTheSpareBandwidth...` failed for 7 of 20 seeds, with a full queue for seconds. The trace
showed that the ordinary controller and that of the repairs misled each other. A probe of one did not
stop the work that the other allowed, so both adopted 16 ms as their baseline. The ordinary one also
took its own low rate for the congested rate, and so passed the real one at full speed. A probe of
either now leaves a repair only its floor, and the congested rate is the whole throughput. The tests of
repairs pass with 100 of 100 seeds. The two changes were not measured separately.

## Measurements

Twelve VMs and a spare at 5,800 writes/s per shard. Each phase has two concurrent migrations, and
each version ran two phases. The versions ran one after the other on the same VMs, up to three of
which lost a core or more, so latencies cannot be compared.

| Version | Unthrottled: seconds for 340 to 420 MB | Throttled: seconds of the phase; MB/s of both |
| --- | --- | --- |
| Before | 12.5, 16.8, 6.9, 11.3 | 32, 26; 22, 27 |
| A target of 1 ms | 13.8, 15.2, 7.7, 13.3 | 27, 80; 30, 10 |
| 1.5 ms on the octile, and the disk's tolerance | 5.8, 6.6, 6.5, 11.1 | 43, 28; 20, 31 |
| **2.5 ms** | Not measured | 28, 27; 32, 34 |

In the last row, each pair went through one node, whose link would have needed about 20 s.

A lost node's repairs on those throttled VMs ran at 42 MB/s onto a node with one, and at 41 onto a
node with two, from their creation to their promotion. That is 79 and 82% of the spare bandwidth. The
second node's round trip was 6.9 ms.

### Bug 327

Six processes on links of 200 Mbit/s, on a machine with a load of 50 to 100. Cells are the longest
write in ms. Only the last two runs of each version alternated.

| Version | At rest | Migration | Beside a paused replica | That replica's return |
| --- | --- | --- | --- | --- |
| Before | 28, 45, 48 | 334, 123, 180 | 279, 101, 94 | 774, 933, 323 |
| A target of 1 ms | 61 | 144 | 142 | 191 |
| 2.5 ms, which noise raised by up to 10 | 212 | 7,270 | 8,088 | 171 |
| **2.5 ms, raised by up to 6** | 145, 29 | 1,055, 84 | 91, 85 | 132, 105 |

The return is fixed. The two runs with seconds in a migration were those in which the machine delayed
writes at rest by 145 ms or more, and the generator's 1,024 requests in flight need a latency below
70 ms. The earlier version did not meet such a machine, so it is open whether the raised target, which
permits a longer queue just then, made them worse.

[Later changes](move-pacing.md) removed the shortened round trips, and made the growth depend on
sustained use.
