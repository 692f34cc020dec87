# One prompt replica, and a delayed feed for the others

## Problem

A commit needs one replica, but both paid for it: a wakeup for the batch, a disk write, a wakeup for its completion and an acknowledgement. On the test VMs that is about
280 µs of CPU time, whatever the batch holds. At 30,000 requests/s and 500 commits/s it was two thirds of a replica's CPU time. The profile of that time is flat: 21% submits
the write, 16% sleeps and wakes, 12% sends, all in the kernel and with cold caches. So only fewer commits help.

The acknowledgement already covered a commit's read round: a replica sends 510 to 550 segments per second for 500 commits, clock readings included.

## Design

`FeedScheduler` names one **prompt** replica. Every other member's feed is flushed with the first output after 25 ms, at 192 KiB, or at a heartbeat. The messages are unchanged, so
a 0.2.0 replica needs nothing new, and safety does not depend on the scheduler: a message carries the round that was sendable when it left.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Who may be prompt | A counted voter whose acknowledgement completes a commit, so one on another host if there is one | |
| When is it late | Its oldest unacknowledged output is older than its mean latency plus three mean deviations. Samples are clamped to twice that timeout. | A fixed timeout fits loopback (1 ms) or the VMs' links (5 ms), not both. Without the clamp, one stall would raise the timeout for the next. |
| What then | No feed is delayed until it has caught up | Swapping the roles at each late acknowledgement would put the other's backlog on the path of the next commits, although most stalls are short (reasoned). |
| Which replica | Every 2 s, and when the prompt one's latency has doubled, both get everything for 12 samples. The preferred one wins unless it is 25% and 0.25 ms slower. | The acknowledgements of a delayed feed cover larger writes, so they cannot be compared with prompt ones. |
| Which is preferred | Each primary computes the same greedy assignment from its cluster view, in which a primary weighs two prompt replicas | Reporting load in the acknowledgements needs a new format and can oscillate. A hash is uneven with four copies per node. |
| A serial client | Below 1.5 requests per commit nothing is delayed | It keeps the faster of two replicas for each write. |

A read request makes its replica prompt for 100 ms, because its next read would otherwise wait for the write of the backlog. Clients that read from both replicas therefore save nothing.
A handover, a seal and a change of the counted voters end the delay too.

## Result on one machine

One shard on one 8-core VM, the mixed workload in memory at 30,000 requests/s, a tick of 2 ms. Three alternating runs of 6 s.

| | Both prompt | Delayed feed | And batched apply |
| --- | --- | --- | --- |
| Primary, cores | 0.62, 0.55, 0.60 | 0.61, 0.62, 0.54 | 0.60, 0.55, 0.61 |
| Prompt replica, cores | 0.200, 0.183, 0.206 | 0.219, 0.219, 0.186 | 0.204, 0.177, 0.189 |
| Other replica, cores | 0.199, 0.181, 0.202 | **0.072, 0.064, 0.062** | 0.070, 0.062, 0.067 |
| Its wakeups; its messages, per second | 1,140; 540 | 185; 65 | 190; 67 |
| Write operations of the machine, per second | 3,930 | 2,760 | 2,710 |
| Write p99, ms | 6.1, 6.7, 6.6 | 6.1, 9.0, 6.0 | 6.7, 6.4, 6.2 |
| One serial client, SET/s | 1,190, 1,328, 1,043 | 1,273, 1,111, 1,166 | 1,246, 1,125, 1,192 |

The three copies together use 12% less CPU time with the delayed feed, and 14% less with both changes. The floor for a replica that only logs is 0.04 cores. The delayed one is near it, although it
applies too. The prompt one is at its floor of two wakeups per commit, and would need a longer tick to get cheaper.

Before the loop had a tick, `bench/moving-shard` at 25,000 requests/s with a 512 MB shard gained little: 8,130, 8,235 and 7,907 writes/s per core against 7,848, 7,224 and 8,407.
The sync's source went from 0.32-0.41 to 0.30-0.31 cores, and the noise of the other nodes hid that.

## Result on separate machines

`bench/fleet` with three 4-core servers, each throttled to 3,000 IOPS, 150 MiB/s and 500 Mbit/s. Four shards of 50 MB, all in memory so that reads do not interfere, at 8,300 writes/s
each. An echo's p99 was 5 to 10 ms. Three alternating runs of 15 s on new clusters.

| | Both prompt | Delayed feed | And the [doubled tick](commit-pacing.md#a-longer-tick-on-a-node-with-several-logs) |
| --- | --- | --- | --- |
| Writes/s per core | 22,500, 24,100, 24,800 | 23,900, 25,300, 27,800 | **31,600, 32,900, 31,600** |
| Write p50 of the median shard, ms | 11.4, 10.1, 9.9 | 11.5, 11.3, 10.3 | 9.4, 9.2, 9.2 |
| Write p99 of the worst shard, ms | 23, 21, 16 | 24, 21, 20 | 21, 17, 24 |
| Write p99 of the median shard, ms | 20, 17, 16 | 20, 20, 17 | 18, 16, 16 |
| One serial client's p50 afterwards, ms | 5.6, 5.6, 5.1 | 5.1, 5.3, 5.0 | 5.5, 5.2, 6.1 |

In the first two columns each disk made about 2,100 write operations per second, which is the pacer's limit. So the writes that the delayed feed saved presumably went to the other logs. The delayed feed alone
raised the p99 by up to 3 ms, probably because a commit no longer takes the faster of two jittery links. The longer tick gives that back.

## Failovers

The longest stall in ms, on one machine at 20,000 requests/s, in alternating runs:

| | Both prompt | Delayed feed |
| --- | --- | --- |
| Planned handover, medians of eight | 13, 13, 12.5 | 12.5, 14, 14; with the batched apply and later changes 13, 14.5, 12.5 |
| SIGKILL of the primary | 49, 60, 45, 104 | 108, 46, 105, 35 |
| SIGSTOP of the primary | 711, 750, 734, 676 | 746, 760, 650, 719 |

A delayed replica that becomes the candidate fetches the missing log from the prompt one. Four runs cannot show a difference of 10% after SIGKILL.

## Applying the log on a replica

A replica applied the previous batch when the next one arrived, before it submitted that one's write. So a commit waited for work that it does not need.

| Variant; three alternating runs at 30,000 requests/s | Prompt replica's CPU time, as a fraction of the primary's |
| --- | --- |
| On arrival | 0.362, 0.339, 0.346 |
| In the turn after the write is submitted | 0.350, 0.346, 0.338 |
| The same, at 64 KiB | 0.323, 0.307, 0.314 |
| **At 64 KiB or 10 ms**, in the runs of the first table, against 0.361, 0.354, 0.344 | 0.339, 0.321, 0.312 |

At 60,000 requests/s the noise exceeded any gain, and no variant changed the latency measurably. The time limit stays below the 25 ms in which a successor must have applied the log.

## An idle node

An idle node with four copies on two loops woke 300 to 370 times per second and used 0.046 to 0.058 cores. Heartbeats and the periodic checks now fall on multiples of 50 ms, and a replica answers a
heartbeat at once instead of from its own timer. With two of the four checks aligned, that gave 230 to 350 wakeups and 0.039 to 0.053 cores (three runs, three nodes each).
With all four aligned, and together with the packing of copies onto fewer loops, it was 120 to 175 wakeups and 0.024 to 0.030 cores, against 300 to 420 and 0.037 to 0.047.
Most of what remains is presumably the arrivals of 107 heartbeats and acknowledgements and 40 clock messages per second, which no timer controls. Fewer heartbeats would delay failure detection.

## What the delay broke

- `WAIT 2` polls the replicas' addresses, and would have taken up to 25 ms. It flushes the feeds.
- A repair waits until the other copy has applied what the requester has, or the reverse. Twenty pages took 425 to 510 ms in the simulator, and take under 60 ms with a flush. No test had noticed.
- Three scenarios failed although their subject was untouched, because they depended on the phase of unrelated timers: whether a merge had just replaced the damaged runs, whether three retries
  fitted into a repair delay, and whether a sync began before its priority rose. Each now waits for or counts the event that it needs.

## The p99 of a sync since 0.2.0

An earlier comparison had the write p99 of the sync trial at 25,000 requests/s rise from 4.7-8.4 to 9-10.8 ms, and suspected the delayed confirmation. On another VM, with a 512 MB shard, it did not repeat:
0.2.0 had 85, 12.2 and 10.4 ms, and that later commit 16.1, 13.3 and 9.0. The closed loop without a move did differ, with 53,000, 47,000 and 51,000 writes/s against 38,000, 40,000 and 33,000.
We did not isolate that, because the path of cold reads was replaced meanwhile.

## Link bytes

A node with two primaries sends 16 MB/s at 8,300 writes/s per shard, replies included, which is a quarter of 500 Mbit/s. The delayed feed changes that by 2%. We left the stream [uncompressed](compression.md).
