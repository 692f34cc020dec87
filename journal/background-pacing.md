# Finding the background rate

## Problem

A cloud disk is a token bucket: latency is flat up to an unknown rate, and commits stall beyond it.
Moves should take at least 80% of the spare bandwidth at no more than 1.25 times the idle p99. But commit
latency also rises for unrelated reasons, and backing off then only delays the move.

## Design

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

## Weaknesses

- The constants were tuned on this simulation. No throttled VM has been measured.
- The only signal is disk latency, so a saturated link or CPU does not lower the rate. Steps are charged
  by bytes, not by operations.
- After a stable limit is lifted, a sixfold rise takes about 45 s.

## A configured floor

`min-transfer-rate` gives transfers, and separately local work, a floor at any commit latency. On a shared disk where version 5 decayed to
3 MB/s, a floor of 150 MB/s shortened a sync from 177 s to 48 s (one run each, with a second change: [baseline.md](baseline.md)). It is off by default, because a floor above the
spare bandwidth stalls commits.
