# Finding the background rate

## Problem

A cloud disk is a token bucket: latency is flat up to an unknown rate, and commits stall beyond it.
Moves should take at least 80% of the spare bandwidth at no more than 1.25 times the idle p99. But commit
latency also rises for unrelated reasons, and backing off then only delays the move.

## First design (versions 1 to 5)

- **Sharing.** A fluid model divides one rate between the backlogged classes, with weights 16:8:4:2:1.
  Each waiter computes its own start time. A central queue would need cross-thread wake-ups, and fixed
  reservations could not follow a rate change (both reasoned).
- **Probe.** When mean latency exceeds 1.25 times the baseline plus 0.5 ms, the rate drops to 2 MiB/s for
  about 20 ms to 1 s. If latency stays high, it becomes the new baseline and the rate is kept.
- **Curve.** Otherwise the rate follows a cubic curve with its plateau at 90% of the congested rate. Outside
  probes it is at least 16 MiB/s. Without commits there is no limit.

## Versions

`io_test --gtest_filter='BackgroundScheduler*'`, **simulated**: a 20 ms token bucket, and open-loop
commits of 31 MiB/s that take at most 0.43 ms on an idle disk. Cells are background MiB/s and commit p99
in ms. The last column is MiB/s of a possible 200, with an unrelated 50 ms stall every second.

| Version | 150 MiB/s disk | 60 MiB/s | 50 MiB/s, 40 workers | Stalls |
| --- | --- | --- | --- | --- |
| 1. Fixed 40 ms probe at 16 MiB/s; plateau at the congested rate | 116, 2.4 | 29, 70 | 19, 534 | 97 |
| 2. Probe until the queue drains; plateau at 90%; isolated events never lower it | 114, 0.42 | 27, 6.1 | 19, 534 | 187 |
| 3. Baseline at most 20 ms; adaptive recovery time replaces the rule for isolated events | 115, 2.9 | 28, 26 | 18, 161 | 180 |
| 4. One early congestion does not shorten the recovery time | 114, 0.42 | 27, 0.44 | 18, 161 | 180 |
| 5. Probe at 2 MiB/s; no growth while congested | 113, 0.42 | 27, 0.42 | 18, 0.86 | 178 |

The recurring mistake was to assume that a probe measures an idle disk. With little spare bandwidth the
queue drains slowly, so the controller adopted its own queue as the baseline and stopped pacing.

Version 4 passed with the test's seed, but missed the p99 bound on the 60 MiB/s disk with 6 of 12 seeds
(up to 9.3 ms). Version 5 meets it with all 12. On the 50 MiB/s disk its p99 was 0.42 to 1.1 ms with 11
seeds and 21 ms with one.

The recovery time is what separates a throttle from noise. Congestion that recurs at about the same rate
lengthens it, up to 10 s. Congestion at other rates shortens it, down to 200 ms.

## Real disk

Version 4, two short runs on a busy, shared, unthrottled VM disk, with one 32 KiB durable write per
millisecond:

| Background work | MiB/s, per second | Commit p99, ms |
| --- | --- | --- |
| None | 0 | 5.1, 4.5 |
| Unpaced | 570 to 1,840 | 54, 84 |
| Paced (only the second run was recorded in full) | 310 to 1,410 | 6.7 |

## Second design (versions 6 to 8)

Version 5 failed on the first noisy disk that it met: a sync ran at 3 MB/s. Its probe blamed the
background work whenever latency recovered, but noise recovers by itself. It also ignored the link.

- **Two controllers.** Log write latency limits all classes. The log streams' round trip limits only
  transfers. Both ends echo timestamps and subtract the time that they held them, so the round trip
  includes the links and both event loops but no disk.
- **The baseline is a distribution:** the last 24 windows without background work. The limit follows its
  tail, so noise raises the limit.
- **Persistence is the evidence.** Only consecutive slow windows lower the rate, by 12% each. Decreases
  are undone if a probe shows the same latency without background work.
- A 256 KiB read is sent as four paced frames, because it occupies a 500 Mbit/s link for 4 ms
  (reasoned; not measured by itself).

`bench/moves sync` on throttled VMs ([conditions](earlier-measurements.md#moves)). Cells are the share of the
spare bandwidth over the whole sync, and the write p99 relative to that without a move. Each version ran
on its own VMs, at the same time or one after the other, and not alternately.

| Version | 500 Mbit/s | 250 Mbit/s |
| --- | --- | --- |
| 5 | 56%, 1.00 | 42%, 0.92 |
| 6. Windows of 100 ms; two slow ones; limit 1.25 times the baseline | 36%, 0.84; 55%, 1.01 | 55%, 0.86 |
| 6 with three times the absolute tolerance | 64%, 1.05; 61%, 1.22 | |
| 7. Three slow windows; limit 1.5 times; no samples from syncing or idle copies; [indexes kept](downloaded-indexes.md) | 75%, 1.07; 83%, 1.01; 66%, 1.05 | 90%, 0.99 |
| 7 with a limit of 2.5 times | 82%, 0.98; 86%, 1.33 | 83%, 0.90 |
| **8.** A sensitive mode for steady baselines (1 GB shard) | 84%, 1.00 | |

In version 6 a trace showed that the *receiver* held the sync at 10 MB/s. It had no clients, and a
baseline from a few idle windows. Now only latency that a client waits for is reported. Keeping the
indexes accounts for 13 s of a 70 s sync; the other changes in version 7 were not measured separately.

We expected a saturated link to raise the round trip sharply. At the source it went from about 6 ms to 5
to 13 ms, and the rate often stayed above the link's. The limit of 2.5 was a little faster but missed
the p99 target once, so 1.5 stayed.

Version 7 then failed the simulated tests that version 5 passed. On a disk without noise, 300 ms of
overshoot is the p99.

| Simulated 150 MiB/s disk | MiB/s | Commit p99, ms |
| --- | --- | --- |
| 5 | 113 | 0.42 |
| 7 | 110 | 16 |
| Windows of 20 ms, of which one suffices, while the baseline is steady | 102 | 15 |
| **8.** Also slower growth near the congested rate | 115 | 0.42 |

Short windows alone did nothing, because the burst allowance hid the overshoot until the rate was 50% too
high. They also brought the ratchet back: 70 of 200 MiB/s with one unrelated stall per second. So a sudden
stall selects the tolerant mode for 30 s, which gives 192.

## Priority across a link

Weights divide the scheduler's rate, but not a saturated link. With the receiver unpaced, a repair and
a rebalancing sync each got half, and the repair ended 7 s later. Now rebalancing drops to 6 MiB/s while a
running repair has no backlog. That was our first guess at the cause, and the repair still ended 4 s later
(one machine, throttled network namespaces). It had started while the dead copy was still a voter, and so
ran as rebalancing. With that fixed too, it ended 5 s earlier. The second fix was not measured by itself.

## The controller was not why syncs were slow

Equal syncs got 66 to 83% of the link, and a repair 61%. We blamed noise in the controller. A trace of each window showed a
repair at a flat 46 MB/s while the controller allowed 120, and another at 35 MB/s with the link controller off. One plain TCP
stream between those idle VMs carried 53 and 36 MB/s. The remedy was [more connections](transfer-pipeline.md#several-connections),
and the benchmark now measures the path. The other loss was the installation, 2.5 s of a 28 s sync, which a faster index
loader cut to 0.9 s.

## Repair: bandwidth against latency

In a repair every commit waits for the source. Where the link is the limit, the trace has a clear knee: the round trip is 2.3 ms
without a move, 3 ms up to 58 MB/s, and 6 to 8 ms above that. The controller allows about 6 ms, so it spends a third of the time above
the knee. We tried to hold it below. `bench/moves repair --data-size 1GB` on the same five VMs, one variant after the other; cells are
the share of the spare bandwidth and the relative write p99.

| Variant | Connections | Runs |
| --- | --- | --- |
| Version 8 | 1 | 66%, 1.12; 63%, 0.97; 78%, 1.30 |
| When the rate is not used and latency is raised, cap it at 93% of the throughput for 8 s | 1 | 58%, 0.95; 73%, 1.31; 72%, 1.13; 72%, 1.15 |
| **Version 8** | 4 | 84%, 1.12; 84%, 1.52 |
| A limit from the baseline's median, one decrease from the measured throughput, slower growth near it | 4 | 84%, 1.04; 76%, 1.20; 69%, 1.46; 69%, 1.20 |

Both variants lose bandwidth, because one noisy second sets a low rate that then lasts, and neither keeps the p99 under 1.25 in every
run. The reference itself varies from 13 to 20 ms between phases of 20 s. Neither was kept. Probes of a noisy baseline took 2 to 3% of
the time, and now run every 30 s instead of every 10 s (not measured by itself).

## Catch-up

A replica that returned after 30 s got its 40 MB of log at once, which filled the primary's link for 0.8 s. The log sender now paces a
learner's backlog at the controllers' rate. It charges only a new minimum of the lag: charging every byte would never end at a write rate
above the paced rate. The write p99 during the restart and catch-up fell from 4.1 to 0.96 times the steady one, and the catch-up took 1.4 s
(one run each, same VMs).

## Round trips that nobody waits for

A commit needs only the faster replica. The primary now subtracts the slower one's excess from its own sample and from the timestamp that
it echoes, so a source that another voter hides is not slowed. On a good path the sync got 83% before and after.

## Operations

A step is charged at least 32 KiB, so the disk's floor of 16 MiB/s is at most 512 operations per second. Steps of 4 KiB could take
4,096 before, more than a 3,000 IOPS disk has. Simulated beside 1,000 commits/s on such a disk, they now get 1,950 operations per second
at a commit p99 of 0.56 ms. That is 1.3 times the idle value, so this case misses 1.25.

## A quota per period

Four throttled VMs with TLS and a 60,000-byte MTU ran `bench/fleet` with four shards at 1,800 writes/s each. The p99 of single seconds was 15 to 25 ms through the syncs themselves, but 55 to 75 ms
whenever a node verified its files or flushed. The trace showed verifications at the disk's 157 MB/s while the controller allowed 240 to 380: Linux grants reads their own quota per 100 ms, so
no commit was slow, and every cold read waited for the next period. Flushes grew to 290 MB/s within a second, and stalled commits for up to 50 ms.

| Option | Result |
| --- | --- |
| A third controller for read latency | Not built. In its tolerant mode it exceeds the limit for three periods in every cycle (reasoned). |
| A fixed low rate for verification | Not built. It would slow every fast disk. |
| **Learn the quota from four stalls at equal intervals.** Transfers get 90% of it for a minute, and other work 70% for ten. | Simulated: 103 MiB/s of 150 with under 0.3 s of stalls in a minute. On the VMs, see below. |

| Worst shard's write p99, ms; one run each | Before the moves | Migration | Replacement | Its verification |
| --- | --- | --- | --- | --- |
| Without the quota | 42 | 56 | 62 | 62 |
| First version | 38 | 42 | 221, from a stall of 1.2 s on a disk without background work | 32 |
| **Final version** | 28, with earlier background work | 31 | 34 | 21 |

These builds also differ in their caches and balancing, so only the last column can be attributed, through the traces. Two runs at 3,000 writes/s with the first version had 305, 42, 62, 52 and 28, 43, 45, 33 ms.

An IOPS cap has the same period, and the first version took it for quotas of 49 and 82 MB/s. A 45-node replacement on that version slowed to 8 MB/s per sync, probably for that reason. Now no quota below 64 MiB/s is learned.
Stalls that go on below the limit lift it for transfers, so their rate cannot ratchet down. At first they lifted it for verification too, which then took more of the IOPS that were short. The estimate is still
often low, at 71 to 83 MB/s, on nodes whose logs are near their cap.

`bench/moves` with 1 GB on the same VMs, without TLS: syncs got 87 and 74% of the spare bandwidth at 1.08 and 1.47 times the p99, and a repair 77% at 1.50. The link controller is unchanged, and so are these misses.

## Weaknesses

- A repair does not reliably meet both targets. With 2 GB, three of six runs got only 62 to 76% of the bandwidth, while three syncs got 88 to 92%.
- With disks of 30 MiB/s as the limit (600 MB, one run), a sync got 91% at 1.04 times the p99, but a repair had 2.2 times. Short
  checkpoint bursts raised the allowed rate to 70 MB/s, and their isolated stalls count as noise.
- Reads and writes share one rate. The latency of cold reads is not a signal; that of background reads is, but only under a periodic quota.

## Real congestion (bug 333)

A sorted set of 580 MB took 5 to 18 s to migrate on loopback, and 2 to 3.5 s with a floor of
400 MB/s. We expected to find the link controller lowering its rate for round trips that the event
loops had delayed. A trace of every window, on a busy machine, showed that only now and then.

| Cause in the trace | Change |
| --- | --- |
| A quota of 67 to 104 MB/s was learned on a disk without one, and held the transfer for a minute. Slow operations within 40 ms count as one stall, so a disk that is often slow stalls "every 40 to 50 ms". | No period is below 70 ms. Requiring fast operations between the stalls had failed: four such quotas in one run. |
| The link's rate starts at 12 MiB/s and grew by 12% per 100 ms, which is 3 s to 400 MB/s | None; see below |
| Uploads and downloads drew on one rate, and each node of a chain does both | One rate per direction |
| Round trips above the limit, from the loops | They lower a direction's rate only if it has a queue |

The last two need to know whether the link has a queue.

| Signal | On loopback, where the truth is 0 | Result |
| --- | --- | --- |
| The kernel's smoothed round trip on the transfer's connections, less its minimum; sent to the receiver in a new message | Above 0.5 ms in two of three windows | Built (commit "Pace each direction of the link by the kernel's queue delay") and removed. False queues ended the quick start (below) at 13 MB/s, and one migration took 13 s. |
| Its minimum over a window and over the connections | 0.02 to 0.2 ms at first, then 1 to 9 ms once the receiver paced | The kernel delays the acknowledgement of a frame's end until the receiver reads it. On a log stream it waits for the reply, and so for the disk. |
| The minimum of the echoed round trips | 0.05 to 0.34 ms, at means of up to 7 ms | It rises only when the link is saturated (reasoned) |
| **Their lower quartile, per stream** | | It should rise from about 88% utilization on (reasoned). No message changes. |

A round trip cannot tell the directions apart either, since an upload's acknowledgements queue behind
a download. The echo also carries the send time, so the increase of the incoming delay is known but
for the clocks' drift. Its base is renewed in each window without a queue.

**A quick start failed.** It raised the rate by half per window while the link had no queue. A token
bucket shows no queue until it is saturated, so the first transfer overshot by up to half. A replica's
catch-up then delayed writes by 106 ms in the simulator, against a limit of 40, partly because a slow
round trip also slows the samples that would reveal it. So only a window with its own estimate now
counts as free of a queue. With processes on links of 200 Mbit/s, a migration still began with
waits of 160 to 180 ms. The start saved 2 s once per process, and was removed.

Compression moved to the workers. With one frame at a time, the two wakeups per frame kept the rate at
130 to 160 MB/s on the busy machine, just below the rate at which compression stops. Now all frames
that have been read are compressed concurrently.

**Results,** all from a busy machine with a shared disk. None was timed on an idle one. By default the
set took 5.0, 3.3, 3.3 and 3.3 s in one run, with the quick start, but 10 to 39 s in two later runs
at load averages of 50 to 80. In the one that was traced, false quotas of 70 to 99 MB/s, with periods of 71 to
127 ms, held the rate. Real ones measured 100 or 101 ms, so the intervals of a series may now differ by
a twentieth instead of an eighth. That change is not measured. A migration against a sync of the same
files is not measured either.

Traces on links of 200 Mbit/s showed two more defects, which [a controller for the link
alone](link-controller.md) has since removed.

- The rate still falls only after three slow windows, by 12% each, although the first shows the queue.
  A migration's start overshot for 0.6 s, the token bucket's queue was full, and a write waited 364 ms.
  A measured queue should lower the rate at once, from the throughput.
- A probe adopts the latency as the baseline although the queue is known to be occupied. A repair's
  guaranteed rate continues through the probe, which raised the limit from 2.4 to 33 ms.
