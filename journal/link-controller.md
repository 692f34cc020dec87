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
| No probe for the base | It is the minimum of a minute, and each decrease empties the queue |
| The target rises with the delay without transfers, by 6 ms at most | A machine that is short of CPU delays most messages |
| A repair's floor yields at a standing queue of 4 ms, not 15 | The receive windows keep the queue near 14 ms, so it never yielded. A node that received two repairs had a round trip of 10.7 ms and a write p50 of 52 ms. |

## Delays that the transfer does not cause

A busy hypervisor delays every message for hundreds of milliseconds, so the octile does not filter it
([bug 468](bug-468-latency-bursts-slow-repair.md)). Only an experiment shows whose delay it is.

| Choice | Why |
| --- | --- |
| A probe before each decrease: the minimum rate for 20 ms plus four times the delay | A queue drains in that time, even behind full socket buffers. A burst of 200 ms ends in it once in five times. |
| A receiver's probe starts to count once its write queue has stopped growing | Until then its sender is not slowed. In a model with those buffers, the p99 of a slow link's queue was 40 ms without this, and 17 with it; 12 before the probes. With two downloads it stays at 46. |
| One decrease per probe, by 10% below the measured capacity | The probe has already drained the queue |
| No probe for a delay within 1.5 times the duration and height of unrelated bursts | Six controllers that each probe every burst stop a chain. Idle nodes learn these bounds before a transfer starts. They decay in 20 s, and by 30% at each congestion. Shrinking only the duration left a third more queue, for 2% more rate. |
| A bound on the height too | With only the duration, a link with 4 MiB of buffer had a mean queue of 41 ms |
| A delay that began with a step of 4 ms moves the congested rate down by 5% at most | Its probe may have met the end of a burst. If the capacity has really fallen, the regrowth builds a gradual queue, which is believed. |
| After 1 s every delay is congestion | Several nodes may fill a shared link, and none alone can drain it |
| A repair is a mode of the same controller, up to 48 MB/s: a target of 4 ms on the window's minimum, growth of at least 15% a second, and growth without sustained use | One controller's probe must stop what the other allows, as on the disk |

The figures are from a fluid model: a link of 62 MB/s, of which clients take 10, a window of 1.1 MB, and
independent noise at each controller. Cells are the share of the spare bandwidth, and the mean of the
real queue. A repair has two controllers, and a migration's chain six. Bursts have 8 to 10 ms.

| Design | Repair, quiet | Repair, bursts of 0.4 s each second | Repair, random bursts of 200 ms, a third of the time | Chain, those bursts | Repair, clients surge by 35 MB/s every 10 s |
| --- | --- | --- | --- | --- | --- |
| Before | 97%; 1.0 ms | 16% | 19% | 15% | 84%; 2.5 ms |
| Learn bursts that outlast three decreases, and undo those | 98%; 1.1 ms | 68%; 1.1 ms | 63%; 0.7 ms | 22% | 87%; 4.0 ms |
| Also undo after every abrupt start | 98%; 1.1 ms | 77%; 1.7 ms | 77%; 1.6 ms | 62% | 88%; 4.5 ms |
| Also after an abrupt rise within a burst | 98%; 1.1 ms | 92%; 10.7 ms | 89%; 5.4 ms | 66% | 91%; 6.2 ms |
| The probe, before the duration's margin, the rule for steps and a repair's faster growth | 97%; 0.6 ms | 91%; 3.1 ms | 91%; 2.7 ms | 74% | 88%; 4.5 ms |
| The probe, where a decrease from above 48 MB/s always stops there | 97%; 0.6 ms | 92%; 3.1 ms | 93%; 2.4 ms | 83% | 90%; 4.3 ms |
| **The probe** | 96%; 0.6 ms | 85%; 1.9 ms | 88%; 2.1 ms | 83% | 90%; 4.2 ms |

`simulated_moves repair migration --shard-size 300MB --value-size 4000 --rate 1000` gives, with
`--burst-percent` at 0 and 30:

| Design | Repair, s | With bursts | Migration, s | With bursts | Their write p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 7.5 | 38.1 | 9.1 | 75.7 | 9, 37, 15, 37 |
| Undoing decreases | 7.5 | 11.8 | 9.0 | 23.2 | 10, 37, 15, 37 |
| The probe | 7.6 | 8.8 | 9.2 | 11.5 | 9, 38, 14, 37 |
| **With the receiver's buffers, and [no checkpoint update](urgent-repairs.md#four-repairs-on-seven-vms)** | 7.0 | 8.0 | 9.5 | 11.5 | 9, 37, 20, 37 |

Over three more seeds without bursts, the migration took 9.3 to 10.4 s before and 9.3 to 10.2 s now, both at a
p99 of 16 to 17.5 ms. On links of 200 Mbit/s (bug 327) and a busy machine, the longest writes in a migration,
beside a paused replica and at its return were 131, 103 and 83 ms, before the last row's changes.

**What is left.** Noise that drifts instead of stepping often falls by 40% during a probe. With a
log-normal delay that has a median of 4 ms and lasts 300 ms, the model's repair gets 61% (21% before),
but its chain only 24% (21%). Counting a congestion below the congested rate as uncertain gained little
there, and doubled the queue in a surge. A surge's queue now stands almost twice as long, because clients that
take 73% of the link drain it too slowly for some probes.

## Wrong guesses

- **That a model with one controller is enough.** The first design looked finished in it. The simulator's
  chain showed that each controller's decrease leaves the others below their rates, which they took for
  a full link.
- **That a decrease from above a repair's floor should stop at the floor.** The next clean window raised the
  rate above it again, so it never fell further. The VMs showed it: a source with 46 MB/s to spare stayed at
  48, its round trip was 11 to 16 ms, and the mean commit of all shards 17 ms instead of 12. The model's
  link had 52 to spare. Such a decrease now stops at the floor only if the delay is within the repair's
  target. `RepairYieldsOnALinkJustBelowItsFloor` had a mean queue of 3.6 ms, and has 1.7.
- **That bursts of one length are the easy case.** The tolerated duration converged to that length, so
  each probe met the end of a burst. It now rises once a burst reaches 80% of it.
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
