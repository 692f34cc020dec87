# Smaller batches at the same number of packets

## Problem

A syncing shard at 60,000 requests/s had a write p99 of 11 to 16 ms, and its primary took 1.1 cores,
a tenth more than before it had a [read thread](saturated-loop.md). Yet the primary's loop waited for
38% of the time. A profile gave 0.23 cores to the send threads and 0.15 to the read thread.

The tick's length sets two things at once. A longer one puts more requests in each packet, which
saves CPU time. A shorter one has a smaller batch, which passes each stage sooner.

## Method

As in [saturated-loop.md](saturated-loop.md#method): one binary with switches, which alternate every
0.2 s within one sync of `bench/moving-shard --shard-size 1300MB --members 5000000`, on idle VMs with
32 AMD EPYC cores. Each cell lists separate syncs, and only the same position in one table compares.
The share of writes above 10 ms has to stay below 1%. A variant gets about 15 windows of a sync, so
the other copies' cores differ by chance, and the tables give only the primary's.

## Options

**Staggering.** The tick stays at 2 ms, but a socket with continuous input is read only in every
second one, half of them at a time. Its packets carry 4 ms of requests, and a batch has 2 ms of them.

| 60,000/s, send threads by load | Above 10 ms, % | Primary, cores |
| --- | --- | --- |
| The earlier policy | 6.9, 4.4 | 1.10, 1.12 |
| A fixed tick of 3 ms | 5.4, 8.4 | 1.12, 1.13 |
| **Staggered, 2 ms** | 2.9, 2.3 | 1.11, 1.13 |
| Staggered, 1.5 ms | 2.8, 2.0 | 1.22, 1.24 |

| Staggered, 60,000/s | Above 10 ms, % | Primary, cores |
| --- | --- | --- |
| The loop does all I/O | 11.9, 7.5 | 0.91, 0.89 |
| **The read thread** | 3.5, 1.5 | 0.96, 0.95 |
| Send threads | 3.7, 2.4 | 1.07, 1.07 |
| Both | 3.7, 1.7 | 1.12, 1.09 |

So send threads buy nothing at that rate, for 0.15 cores. They started there because the reads that
the other thread submits still counted toward their threshold. They no longer do. That alone saved
only 0.01 to 0.03 cores on a slower VM, where the loop reached 92% in bursts. At 100% it saved 0.02 to
0.06 more, with a longer tail. A ticking loop now starts them at 95%. Any other loop still starts them
at 92%, because pipelined SET keeps its loop only about 93% busy.

**Not waiting for the last clients.** We expected half the batch to pass in half the time. It took as
long as before. The times of the stages within the tick showed why: the group ended 1.4 ms into the
tick in the median, and after 2.1 ms in a tenth of the ticks. About 0.7 leaderboard requests per tick
need a second read, and the group waited for them. Its log write then met the next tick's reads at the
disk, and its completion waited for that tick's first turn.

| Staggered, 60,000/s, the read thread | Above 10 ms, % |
| --- | --- |
| The group waits while reads keep completing | 10.4; 12.5; 10.8 |
| It leaves out the last 5%; 15% of its clients | 4.4; 6.5 in the first sync |
| **It leaves out the last 10%** | 3.5; 4.6 in the other two |
| It waits for no read | 8.7 in the first |
| The last 10% get a commit of their own | 7.3 in the third |

The primary's cores did not change. The final rule still waits for those clients during half of the
interval, which the switch did not. Otherwise every cold read of a mostly cached load would wait for
the next tick. In the traces, under a tenth of the groups ended before that time.

## Together

| Requests/s | Above 10 ms, %: before | Tick of 3 ms, with the other changes | **Staggered** | Primary, cores: the same three |
| --- | --- | --- | --- | --- |
| 45,000 | 0.7, 0.8 | 1.3, 0.5 | 1.3, 0.3 | 0.88, 0.89; 0.86, 0.82; 0.88, 0.89 |
| 52,000 | 1.6, 2.4 | 2.6, 4.1 | 0.4, 2.4 | 0.95, 1.07; 0.93, 0.98; 0.93, 0.97 |
| 60,000 | 44, 18, 4.2 | 43, 20, 3.2 | 48, 23, 3.9 | 1.02, 1.05, 1.11; 0.93, 0.99, 1.06; 0.90, 1.01, 1.05 |
| 72,000 | 9.8 | 8.8 | 3.4 | 1.21; 1.17; 1.18 |

**The gain is small:** 2 to 12% of the primary from 52,000/s on, and 0.3 to 0.7 ms of the median in
most syncs. The tail improves clearly in only two of the eight. **60,000/s still misses the gate.**
Staggering's own share is the smaller one, and at 45,000/s it has none. We kept it for the rows above
that rate. Closed loops of SET, pipelined SET and sessions, and the hot shard, did not change by more
than their runs differ.

The first two syncs at 60,000/s directly followed the preload. Such a sync had a p99 above 60 ms on
three of five VMs, with any variant. In the one that was traced, a log write took 3.6 ms instead of 1.0,
and 21 ms for the slowest writes, while the loop was idle for a third of the time. We did not find out
why the disk is slower then.

A socket is staggered only while at least 32 have input, and only if it had input in one of the two
previous ticks. So a few multiplexed connections, or thousands with rare requests, do not wait longer.
A loop without a spare core keeps its ticks of 3 and 4 ms, because each commit costs CPU time too.
Since [a later comparison](tick-length.md), a loop staggers only from 90% load on, and takes 3 ms below that.

## Smaller changes

| Change | Own gain |
| --- | --- |
| Section directories reserve their memory, and drop slots by range | For 16,384 sections on a busy machine, the best of 20: dropping takes 10 instead of 111 µs, decoding 144 instead of 185, encoding 165 instead of 178. With `malloc` they were a tenth of a sync's source, so this is under 1% of all copies. |
| A compaction retains its buffers' huge pages, as a transfer does | One traced sync had 66 faults of a huge page on the primary, of 71 ms together and up to 8 ms. With four more retained pages another had 5. With this change a third had 50, of 11 ms together, so the gain is not established. |

## What gained nothing

| Attempt | Result |
| --- | --- |
| The next tick waits up to 1.5 ms for a commit in flight | Worse in all five syncs: 11 to 14% above 10 ms against 4 to 5% at 60,000/s |
| The same with a tick of 2.5 ms that is not aligned | The same tail as before, for 3% less of the primary |
| No trials without the tick; disk operations of 256 KiB; background steps only in idle turns | No change in two syncs each |
| More of the cache for the leaderboard's scores | Reasoned: 4 MB would save 0.010 reads per request there, and cost the values 0.008 |
| Fewer waits for the leaderboard's lock | There are only 14 per second |
| Fewer log bytes for ZINCRBY | It logs 44 bytes, as 0.4 does. Its disk writes were 81 to 365 bytes per request in windows of either version, depending on the merges in them. |

## Distance from the floor

One profile of each copy in a sync at 60,000 requests/s, before these changes, in cores. The floors
are from probes and estimates for this rate.

| Part | Measured | Floor | What the floor assumes |
| --- | --- | --- | --- |
| Primary: sending; receiving | 0.28; 0.07 | 0.20 together | 32,000 pairs of packets, at the probe's 6.1 µs |
| Its cold reads: kernel; our code | 0.14; 0.08 | 0.05; 0.02 | 0.24 reads per request at 3.3 µs |
| Its wakeups, interrupts and other kernel work | 0.14 | 0.02 | No other threads |
| Its connections, parsing, prefetching and replies | 0.18 | 0.08 with the next row | The flat probe |
| Its commands, with the range index | 0.16 | 0.04 for that index | |
| Its log, apply, flushes and merges | 0.12 | 0.06 | |
| The source | 0.35 | 0.18 | 0.10 sends the files |
| The receiver | 0.37 | 0.06 | No index loading, and no merging of parts |
| The replaced copy | 0.06 | 0.03 | |
| **All** | **1.94** | **0.74** | Twice the peer at that rate would be 0.78 |

Two planned changes were not built, because this profile leaves them little. All searches of the key
index, which passing the entry along would shorten, are 1.8% of the primary. Applying is 9% of the
source and 4% of the receiver, or 2.4% of all copies, and is mostly cache misses that are prefetched
already. Another 30 MB of cache would save about 0.035 reads per request, or 1.4% of all copies.
