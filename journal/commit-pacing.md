# Detecting an IOPS cap

## Problem

With 4 or 12 copies on a disk capped at 3,000 IOPS, the default write p99 was 55 to 87 ms. A [hand-tuned fixed interval](commit-journal.md) gave 9 to 13 ms.

A trace of every log write showed why. Linux grants 300 operations per 100 ms. The logs use them at full speed, and then all stall for the rest of the
period: 30 to 60 ms with 4 copies, 80 to 89 ms with 12. Stalls alone prove nothing, though. Without a cap, the same disk stalled for 5 to 15 ms about ten times a second.

## Design

`CommitPacer` gives a node one limit on log writes per second. Each log reserves a start time from it, on primaries and replicas alike, so no message changes.

- A **stall** is a write of 15 ms or more after at least 32 fast ones. Eight stalls, 75 to 150 ms apart, set the limit to 70% of the write rate between them.
  If eight more follow, the limit did not help, and the previous one returns.
- A **probe** doubles the limit for 2 s. A stall ends it, and doubles the delay until the next one, from 8 to 64 s. Otherwise the limit rises, or is removed if the load did not use it.
- Delayed writes start in groups of four. A backlog of 256 KiB and a copy that is being synced are not delayed.

Unless noted, the load is that of `bench/throughput iops-cap`: three nodes on one 8-core VM, each in a cgroup, and 8,300 SET/s per shard. Variants alternate, each run on a new
cluster. A run is a warm-up of 5 s, which includes the detection, and two or three samples of 5 s. Cells have each run's median write p99 in ms.
The constants came from traces at 3,000 IOPS. Runs at 1,500 exposed two of the failures below, so only 1,000 IOPS was never seen before the last rule.

## Result

| IOPS, copies | Before | Paced | Fixed 4 ms |
| --- | --- | --- | --- |
| 3,000, 4 | 68, 64, 47 | **8.6, 7.7, 9.7** | 8.5, 11, 23 |
| 3,000, 12 | 86, 88, 89 | **8.1, 7.8, 7.5** | 14, 15, 21 |
| 1,500, 4 | 85, 82, 82 | **7.1, 8.3, 7.5** | |
| 1,500, 12 | 94, 95, 95 | **25, 20, 24** | |
| 1,000, 4; one run, before groups of four | | 13 | |

The last column and both columns at 1,500 IOPS alternated with the version before groups of four, not with each other. With 4 copies at 3,000 IOPS the p50 fell from 4-21 to 2.2-2.7 ms.
There the third sample was always the worst, at 16 to 27 ms; we did not find out why. Over two minutes, before groups of four, the median of 24 samples was 5.3 ms and the worst 17, against 8.2 and 24 for fixed 4 ms (one run each).

## Control rules

| Rule | 3,000, 4 | 3,000, 12 | 1,500, 4 | 1,500, 12 |
| --- | --- | --- | --- | --- |
| None | 58, 61, 64 | 85, 88, 86 | 82, 82, 82 | 96, 97, 95 |
| AIMD: 15% less per stall, 100 writes/s more per second | 15, 8.9, 16 | 21, 10, 24 | 16, 22, 21 | 39, 48, 44 |
| 70% of the rate during three stalls | 10, 9.4, 16 | 11, 11, 11 | 17, 15, 17 | 85, 83, 31 |
| **70% of the rate during eight stalls**, first version | 13, 11, 13 | 15, 16, 14 | 16, 14, 15 | 24, 23, 25 |

AIMD must exceed the cap to find it, and would react to every isolated stall. Three stalls are too few. In traces of 12 uncapped nodes, four had such a series, and
one had five stalls. The background scheduler also needs several periods to correct its own overshoot: during a sync, this rule took one node's limit from 2,100 to 504.

Changes to the first version:

| Change | Evidence | Verdict |
| --- | --- | --- |
| One stall ends a probe, not two | The sample with the probe, at 3,000 and 12: from 19, 23, 20 to 13, 14, 13 (not alternating) | Kept |
| Undo one useless decrease. Before, repeated ones suspended pacing for 10 s | The suspension presumably caused the 85 and 83 above, and 80 in a sync with the same rule | Kept; not measured by itself |
| A stall needs 32 fast writes, not one, and 75 ms since the last | Nodes that set a limit during an uncapped bulk load: from 2 of 8 to 1 of 20 | Kept |
| Groups of four | 3,000, 4: from 9.2, 8.2, 9.5 to 6.4, 6.9, 5.9. 1,500, 4: from 10, 11, 14 to 7.1, 8.3, 7.5. 3,000, 12: no change | Kept |
| 50% of the cap | 8.5 to 11 until the first probe, as with 70%, at a p50 0.3 to 1.3 ms higher. The probe then did not exceed the cap and removed the limit: 46 to 69 | Rejected |
| The primary also delays its batches: `experiments/paced-batches.patch` | 3,000, 12: 28 instead of 38 µs of CPU time per SET, but 11 to 12 instead of 7.8 to 8.5 in the sample without a probe | Rejected: misses 10 ms |

## Separate machines

Three 2-core servers with four shards, each capped from outside its VM at 3,000 IOPS, 150 MiB/s and 500 Mbit/s. 16,000 requests/s, half SET and half GET, for 30 s.

| | Write p99 | Read p99 |
| --- | --- | --- |
| Before | 54, 63, 66 | 52, 62, 64 |
| Evenly spaced writes | 31, 29, 31 | 30, 28, 30 |
| **Groups of four** | 27, 28, 26 | 26, 27, 24 |
| Fixed 4 ms | 23, 23, 22 | 23, 23, 21 |

We had assumed that a log write costs a constant number of operations. Here the cap allowed about 1,250 unpaced writes per second, but 850 evenly spaced ones still stalled for 6 to 18 ms
in many periods. We guess that concurrent writes share cache flushes, which this cap counts. Groups lowered the stalled time from 6-13% to 3-6%. The rest is unexplained: at 500 evenly spaced writes per second it was still 10%.

## Syncs

Four nodes with six shards and 4 GB on one VM, 24,000 SET/s, and `drain-node`. Each cgroup limits reads and writes separately.

| Cap | | Duration, s | p99 before the drain | p99 during it |
| --- | --- | --- | --- | --- |
| 3,000 IOPS, 150 MiB/s | Before | 13.2, 13.2, 13.4 | 67, 68, 67 | 62, 65, 64 |
| | Paced | 13.6, 13.6, 13.4 | 4.7, 5.8, 5.2 | 8.6, 12, 18 |
| | Fixed 4 ms, in earlier runs | 15.7, 13.2, 13.0 | 6.6, 6.3, 7.4 | 12, 13, 16 |
| 1,500 IOPS, 80 MiB/s | Before | 23.8, 24.0, 24.2 | 84, 85, 82 | 86, 87, 86 |
| | Paced | 24.4, 24.7, 25.0 | 9.7, 10, 10 | 31, 35, 34 |

The background scheduler sees a write's latency without the pacer's delay. In traces of five drains, no sync lowered a limit. The drain takes 2 to 3% longer. It raises the p99 1.8 to 3.5 times, which the
stalls used to hide; a fixed interval has about 2 times. Before groups of four, two runs at 1,500 IOPS had 14 and 16 ms before the drain, and 27 and 20 during it.

`bench/moves sync` with one shard of 1 GB on throttled VMs, without the read-back, never set a limit. It used 90, 81 and 92% of the bandwidth, against 88, 90 and 90%, at no more than 0.95 times the steady p99.

## Without a cap

Six alternating rounds of `bench/throughput`, median and range. They precede groups of four, which do not run without a limit.

| | Before | Paced |
| --- | --- | --- |
| `1-client`, k/s | 1.69 (1.35-1.92) | 1.74 (1.54-1.91) |
| `set`, k/s | 48 (41-49) | 46 (42-59) |
| `set-pipelined`, k/s | 282 (262-307) | 284 (257-293) |
| `open-loop`: CPU µs; p99 | 25.1; 7.1 (4.5-8.0) | 25.7; 8.4 (6.0-13) |
| `hot-shard`: CPU µs; p99 | 16.4; 14 (4.9-19) | 16.2; 14 (9.0-31) |
| 4 copies; 12 copies, p99 of three runs | 12, 15, 18; 16, 16, 18 | 13, 10, 14; 17, 14, 12 |

Three of the rounds and the last row were traced, and none of their 36 nodes set a limit.

## A longer tick on a node with several logs

What does the cap of the test VMs count? Processes with direct I/O over written blocks, at 3,000 IOPS and 150 MiB/s, 3 s each:

| Load | Reads/s | Writes/s |
| --- | --- | --- |
| 8 readers | 3,065 | |
| 1 writer, not durable | | 3,163 |
| 1 or 4 durable writers of 4 KiB; one of 16 or 64 KiB | | 1,484 to 1,562 |
| 8 readers and 4 durable writers | 3,100 | 1,505 |

So reads and writes have separate caps, and we had been wrong to fear that log writes take operations from cold reads. A durable write costs two, because the disk needs a flush command.
Concurrent writes did not share one here, against the guess above.

With a [tick](input-tick.md) of 2 ms and [one prompt replica](delayed-feed.md), a node with four copies has two or three logs that write 500 times per second. That is up to 1,540 of the 1,500
possible writes, and too little above the cap for the stalls that the pacer detects. So the pacer counts the node's busy logs, and from three on each loop doubles its tick, without waiting for a stall.

- Delayed replicas count too. A replica's write rate is set by another node's primary, so all nodes must reach the same decision, and they have equal numbers of copies.
- Only the tick changes. It is off for clients that it would slow, so a serial client waits no longer.
- It doubles only once. Delaying the primaries' batches further had missed the 10 ms gate with 12 copies (see the control rules).

On three throttled servers at 8,300 writes/s per shard, that gave [31,600 to 32,900 instead of 23,900 to 27,800 writes/s per core](delayed-feed.md#result-on-separate-machines), and a lower median latency.
In a later run the nodes made about 590, 620 and 1,000 log writes per second. A primary or prompt replica made 0.018 per request, and the three copies 0.013 on average, against a target of 0.022 and 0.09 before.
A delayed replica acknowledged 52 to 74 times per second. The third node had a prompt role more than its share, because the comparisons often found the second one slower. Filling new segments added 300 to 1,100 write
operations per second, because no checkpoint had released any yet.

`bench/throughput iops-cap` with all of these changes, against 0.2.0, three runs each on one VM but not alternating: with 4 copies 33 instead of 85 µs of CPU time per SET, at a p99 of 6.2 to 6.8 instead of
6.3 to 22 ms; with 12 copies 20 instead of 43 µs, at 9.2 to 10.2 instead of 11 to 18 ms. The median latency with 4 copies rose from 2.4 to 3.7 ms.

On one machine with 3 to 4 of its 8 cores stolen by the host, the same comparison was inconclusive: 18,400 to 20,300 against 18,500 to 19,300.

## Weaknesses

- Detection takes eight stalls, and again after a probe has met a light load. The 5 s that contain it have a p99 of 42 to 84 ms.
- A serial client that reaches the cap gets 70% of it: at 1,500 IOPS, 1,120 instead of 1,490 SET/s, with a p99.9 of 4 instead of 43 ms (one run).
- Without an active tick, primaries still send a batch per millisecond. With 4 copies a SET takes 71 µs of CPU time, against 64 before and 42 with fixed 4 ms.
- Only a throttle with a period near 100 ms is detected, and only if it allows 570 log writes per second. One that delays each operation evenly needs no pacing, because each log has one write outstanding (reasoned). No cloud volume was tested.
- A load less than 18% above the cap stalls for less than 15 ms, and is not paced (reasoned).
