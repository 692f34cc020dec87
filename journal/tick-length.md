# The length of the tick, and the order of its replies

## Problem

At 45,000 requests/s a syncing primary used the [read thread](saturated-loop.md) and
[staggered ticks](staggered-input.md) of 2 ms, and took 0.9 cores. Its prompt replica committed 500 times
per second. A trial that doubled the [tick](input-tick.md) from 55% load on saved the primary 0.11 to
0.18 cores, but the p99 decides the rate, and each millisecond of the tick adds to it.

Unless noted, switches alternated every 0.2 s on an idle 32-core AMD EPYC VM, with
`bench/moving-shard --shard-size 1300MB --members 5000000`. Its host withheld up to 51 s of CPU time in a
run of 135 s, and its speed varied by a third, so only rows of one table compare. A stall of the host
decides a pooled p99, so the tables give the median p99 of the windows.

## The interval

| Four syncs at 65,000 requests/s, pinned | Primary; replicas, cores | Write p50; p99, ms | Above 10 ms, % |
| --- | --- | --- | --- |
| 5 ms | 0.79; 0.31 | 7.1; 11.9 | 14.9 |
| 4 ms | 0.84; 0.33 | 6.3; 10.9 | 13.3 |
| 4 ms, the read thread | 0.87; 0.33 | 6.2; 11.5 | 10.9 |
| 3.5 ms | 0.87; 0.33 | 5.8; 10.3 | 12.3 |
| **3 ms** | 0.87; 0.32 | 5.3; 9.7 | 11.6 |
| 2 ms, staggered | 0.89; 0.37 | 5.5; 10.9 | 10.9 |
| 2 ms, staggered, the read thread | 0.96; 0.35 | 5.2; 9.0 | 3.9 |

The fourth millisecond saves 2% of all copies' CPU time and costs 1.2 ms. We first shipped 4 ms, as the
trial had it, and changed it after this table. The earlier policy is the last row: it costs 0.12 cores
more than 3 ms, and is clearly the best when the host withholds CPU time. So a loop now takes 3 ms from
55% load on, the read thread from 90%, and 4 ms from 95% if it has no spare core.

Against the earlier policy, 4 ms saved 0.14 cores of the primary and 0.16 of the machine in syncs at
55,000/s. At rest at 45,000/s on two CPUs it saved 0.20, at the same p99 and a median 0.8 ms higher.

**The final policy, with the pin and the replies' order, gains 21%.** In three alternating runs of syncs at
45,000/s, `d3ac0156` did 17,466, 16,662 and 16,244 writes/s per core, and with only these changes 20,919, 19,751
and 20,111. The write p99 was 11.3, 11.5 and 15.7 ms before, and 42.5, 9.2 and 8.8 after.
[release-0.6-measurements.md](release-0.6-measurements.md#each-changes-own-gain) has the rest.

- **Only from 32,000 requests/s on.** Below that, 128 connections share few packets in either interval,
  and the load may be background work. Such a loop keeps the earlier thresholds of 75 and 85%. The read
  thread starts later for it too.
- **The read thread had two kinds of hysteresis.** With it the tick returns to 2 ms, which adds a tenth
  to the load, and the threshold for stopping was 5% lower still. On a busy machine it stayed on at a
  loop's load of 75%, presumably since some burst. A ticking loop now has one threshold.

## Closed loops with long cycles

A new test for the longer tick found an old fault. Clients that share a commit send together, and a
trial's window of 24 ms had three or four of their cycles by chance. The tick often won that comparison.
A window now ends only at an input with requests.

| Rate of 512 simulated clients with cycles of 1 to 12 ms, relative to no tick: mean; worst | 2 ms | 3 ms | 4 ms |
| --- | --- | --- | --- |
| Before | 0.973; 0.919 | 0.955; 0.835 | 0.953; 0.841 |
| **Whole cycles** | 0.995; 0.918 | 0.984; 0.918 | 0.988; 0.919 |

The remaining 8% is the trial's tolerance for random arrivals.

## The order of the replies

A tick's 120 sends take about a millisecond, and the sockets sent in reverse order of their first
output. So the requests that had waited longest for the tick tended to be answered last. Client
sockets now send in the order of their first unanswered input, after the peers' sockets.

We expected up to 1 ms of the p99. Four syncs at 55,000/s gave 0.2 ms of the median and 0.3 ms of the
p99, which is within that run's noise. We kept it because it cost no CPU time (0.95 against 0.97 cores).

## What gained nothing

| Attempt, in the same four syncs | Write p50; p99, ms |
| --- | --- |
| None | 6.7; 13.3 |
| No trials without the tick | 6.8; 13.8 |
| A commit of their own for requests that missed their tick's | 6.8; 13.1 |
| The group waits for its last clients until 2.6 ms; until 1.2 ms | 6.8; 12.9 and 6.8; 13.0 |

In two traced syncs without a stall, the periods without the tick held 1.6 to 1.8% of all writes and
none of the slowest 1%. Migrations were not traced.

## The fleet keeps 4 ms

A node with four copies [doubles its tick](commit-pacing.md#a-longer-tick-on-a-node-with-several-logs),
which costs a write 2 ms. **Shortening it made writes slower.** Seven throttled VMs at 8,300 writes/s
per shard, one run each, with `wakeup-interval`; the host withheld twice as much in the second of each pair:

| Tick | Mean wait for it; for the commit, ms | Write p50; p99, ms | Log writes/s per server |
| --- | --- | --- | --- |
| 4 ms; 3 ms | 2.0; 5.9 and 1.5; 8.0 | 12.0; 25 and 13.0; 39 | 641 and 722 |
| 4 ms; 2 ms | 2.0; 5.3 and 1.0; 7.8 | 10.8; 21 and 12.3; 56 | 643 and 718 |

The log writes hardly rose, so the disks' cap presumably held them. At 4 ms the busiest node already
makes 995 of them per second, and 2,844 of its 3,000 write operations. A write waits for half of the
interval between commits however its input is taken, so only fewer operations per commit would help:
[one log per node](commit-journal.md). Input every 2 ms with a commit every 4 would only halve the
batch that a commit waits for, which is about 0.5 ms (reasoned).
