# What the slowest requests of a moving shard wait for

## Problem

A syncing shard met the p99 limit of 10 ms only up to 40,000 requests/s, and that rate decides its
writes per core. We blamed log writes that stall behind the move on the one disk.

## Method

`experiments/request-trace.patch` records the stages of an eighth of the connections, the long steps
of the loop and its waits, and adds run-time switches. Its `trace_driver.py` alternates the
switches in windows of 0.2 to 1 s on one warm cluster, and reads the block layer's tracepoints. The
shard is that of `bench/moving-shard --shard-size 1300MB --members 5000000`. Each table is from one
idle VM with 32 AMD EPYC cores. The VMs differ by a third in speed, and one VM by as much within a
minute, so only rows of one table compare. Tracing adds about a tenth to the primary's CPU time.

## Before

Milliseconds of a write at `17b41798`: the mean, and the mean of the slowest 1%.

| Stage | Sync, 40,000/s | At rest, 60,000/s | Sync, 60,000/s | Least |
| --- | --- | --- | --- | --- |
| Until the next tick takes the input | 1.7; 3.3 | 2.1; 3.2 | 2.5; 3.9 | 0 |
| Behind the connection's earlier batch | 0.2; 0.6 | 0.4; 2.6 | 1.0; 8.4 | 0 |
| Parsing, cold reads and execution | 0.9; 2.1 | 1.5; 6.7 | 3.3; 13.8 | 0.1 |
| Until the tick's group ends | 0.9; 3.0 | 0.9; 2.9 | 1.5; 3.6 | 0 |
| Clock round | 0.1; 0.5 | 0.1; 1.8 | 0.5; 1.7 | 0 |
| Behind the previous log write | 0.1; 1.4 | 0.1; 1.2 | 0.6; 1.9 | 0 |
| The primary's log write, as its loop sees it | 1.0; 3.3 | 1.1; 2.4 | 2.2; 3.7 | 0.3 |
| The replica's acknowledgement, beyond that | 0.3; 0.6 | 0.3; 0.4 | 0.4; 1.2 | 0 |
| Applying; until the send has completed | 0.9; 2.6 | 1.4; 2.6 | 2.1; 4.1 | 0.1 |
| The client's median; p99 | 5.4; 14.8 | 7.1; 19.7 | 11.5; 79 | 0.5 |

The least time is one cold read and one log write on the idle device. A log write is three operations
there, because ext4 without a journal writes the inode before it flushes.

**The guess was wrong.** The device takes 0.1 ms for a log write and 0.07 ms for a flush, with a p99
of 1.5 ms during the sync. It completes nothing for over 1 ms during 16% of the time, mostly behind
a write of 1 MiB, but those periods cover only 9 of the 41 ms of the slowest writes at 60,000/s, and
3 to 4 of 17 ms at 40,000/s. Without the sync the slowest writes look the same. **Every** stage is
two to four times as long for them, because each waits for a turn of a saturated loop. Keeping all
deleted files, so that nothing was discarded, left the p99 at 365 ms at 80,000/s.

A tick costs about 1.25 ms for its 128 sockets and its commit, and each request 9 µs more. So the loop
is 85 to 100% busy at 60,000/s. It then doubled its tick to 4 ms, which alone puts the p99 near 12 ms.

## Options

The share of writes above 10 ms resolves more than the p99 does. It has to stay below 1%. Each cell
lists separate syncs, and within a sync the variants alternated every 0.2 s. The first sync of each
table was traced.

| 60,000/s, tick of 3 ms | Above 10 ms, % | p90, ms | Primary, cores |
| --- | --- | --- | --- |
| The loop does all I/O | 31.7, 3.4, 0.8 | 21.6, 8.1, 7.2 | 0.91, 0.84, 0.81 |
| **Another thread submits the cold reads** | 20.9, 0.8, 0.4 | 13.6, 7.1, 6.2 | 0.99, 0.90, 0.83 |
| The same with send threads | 7.9, 1.0, 0.3 | 9.4, 7.0, 6.5 | 1.16, 1.04, 0.97 |
| The earlier policy: up to 4 ms, and send threads by load | 10.5, 5.4, 0.8 | 10.1, 8.3, 6.8 | 1.07, 0.84, 0.81 |

| 80,000/s, tick of 3 ms | Above 10 ms, % | Primary, cores |
| --- | --- | --- |
| The read thread | 30.8, 21.2, 9.9 | 1.06, 1.01, 0.99 |
| Send threads | 20.9, 5.8, 1.2 | 1.18, 1.10, 1.07 |
| **Both** | 16.4, 8.9, 3.3 | 1.24, 1.16, 1.10 |
| Both, with a tick of 2.5 ms | 8.7, 5.1, 2.2 | 1.29, 1.22, 1.17 |

The read thread costs about 0.05 cores and send threads 0.14, so reads are handed over first, from
75% load on. Beside send threads, the read thread shows no gain in this table. At rest and 80,000/s
it did: a p90 of 7.3 against 11.4 ms, in one run. A loop with either keeps its tick at 3 ms.

The thread fills the submission queue of a second ring, and the loop polls that ring's descriptor and
empties its completion queue. So no completion is copied or posted. A thread with a ring of its own
would need the same wakeups and a mailbox, and `SQPOLL` spins (both reasoned).

A handed-over send counted as 8 µs of load, but costs 6. Send threads that a burst had started
therefore stayed on at 60,000/s, where the primary took 1.01 to 1.15 cores. The correction was timed
only with the whole change.

### Long steps

A profile showed `SectionIterator` at 7% of a replica and 2.3% of the primary. To decide whether a
tombstone is still needed, a compaction searched the section list of every older segment, for each
slot. It now remembers each segment's next slot. That function fell to 1.2% of a receiver and below
0.5% of the source, in one profile each.

Three smaller changes were not timed alone. A range run's index copy is encoded on a worker, a job's
thread is woken after the queue's mutex is released, and the index entries of completed reads are
prefetched together.

### What gained nothing

All are switches of the patch.

| Attempt | Result |
| --- | --- |
| Submitting the reads after each 64 requests | 0.1 ms less in that stage, for 0.11 cores. Each further wakeup and doorbell costs about 100 µs on these VMs. |
| A tick of 2.5 or 2 ms with both kinds of thread | A third fewer writes above 10 ms at 80,000/s, for 3 to 8% of the primary. That rate still fails, and at 60,000/s the extra load would keep the send threads on. |
| A group of its own for requests that missed their tick's commit | No change |
| Turns of 0.3 ms; completions before the tick's input | No change |
| One send thread instead of three | No less CPU time, so their cost is not the wakeups |
| A group waits for reads during 30% of the interval; 90% | The median rose by 0.4 to 0.9 ms; no change |
| Background steps only in idle turns, up to a deficit of 5 ms | They left the slowest writes (0.4 instead of 2.1 ms), but the share above 10 ms fell in only five of ten syncs |
| Disk operations of at most 128, 256 or 512 KiB | 512 KiB was better in most syncs, by less than the syncs differ. The others showed no gain. |
| No trials without the tick | Not needed: in one sync they held 1.2% of the slowest writes and 3.2% of all. After a stall of the host the tick is off, which first looked like the cause. |

`malloc_trim` takes 2 to 6 ms every 10 s, and the loop faults in five huge pages a second, at 0.25 ms
each. Together that is 0.2% of the time. On a busy host one such fault took 12 ms.

## After

With a tick of 3 ms, and in the syncs both kinds of thread. The first column is from another VM.

| Stage | Sync, 60,000/s | Sync, 80,000/s | Migration, 45,000/s, default policy |
| --- | --- | --- | --- |
| Until the next tick takes the input | 1.7; 4.1 | 1.7; 2.4 | 1.6; 2.3 |
| Behind the connection's earlier batch | 0.3; 1.0 | 0.3; 1.0 | 0.2; 0.7 |
| Parsing, cold reads and execution | 1.1; 3.2 | 1.1; 3.7 | 0.8; 2.2 |
| Until the tick's group ends | 1.1; 3.0 | 1.1; 2.7 | 1.0; 2.5 |
| Clock round | 0.1; 2.2 | 0.1; 1.6 | 0.0; 0.7 |
| Behind the previous log write | 0.1; 1.2 | 0.1; 0.7 | 0.1; 1.9 |
| The primary's log write | 1.0; 2.7 | 1.1; 2.0 | 1.0; 3.7 |
| The replica's acknowledgement | 0.3; 0.3 | 0.3; 0.2 | 0.2; 0.5 |
| Applying and sending | 1.1; 2.8 | 1.1; 1.6 | 0.8; 1.2 |
| The client's median; p99 | 5.8; 17.2 | 6.2; 13.8 | 5.4; 13.2 |
| The loop waits for events | 35% | 32% | 51% |

These runs were traced, and the first was in a slow minute of its VM.

## Result

[The manual](earlier-measurements.md#writes-per-core-on-a-moving-shard) has three alternating runs of
`d99ddb67` and `17b41798`. **We expected 60,000 requests/s to pass the gate, as it had in several
windows above. No rate passed, and a sync lost 4 to 7% of its writes per core.** Only the closed loop
clearly gained: 41% more writes per second in the median, at about the same CPU time for each.

| Sync | Primary, cores | `17b41798` | Cache, MB | `17b41798` |
| --- | --- | --- | --- | --- |
| 45,000/s | 0.94, 0.84, 0.92 | 0.81, 0.80, 0.81 | 29, 21, 26 | 28, 30, 32 |
| 60,000/s | 1.17, 1.05, 1.06 | 0.98, 0.96, 1.00 | 26, 25, 30 | 31, 33, 31 |
| 80,000/s | 1.29, 1.25, 1.35 | 1.16, 1.17, 1.12 | 19, 21, 27 | 26, 24, 30 |

The primary's extra 0.1 cores match the read thread and the shorter tick in the tables above. The
compaction's saving does not show in the other copies' cores. The two commits also differ in admission
control, publish/subscribe, pacing and migration, so the smaller cache is not attributed.

**Open:** two of three migrations at 45,000/s had a p99 above 1 s, and `17b41798` had none. Only the
new build ran it as a second migration, after the slots had returned, and with a cache of 17 MB.
A first migration at `c7ab9332`, which has the read thread, had 13 ms in one run. The cause is not
isolated.

Handing over reads only from 92% load on would presumably restore the writes per core at 45,000/s,
with the earlier p99 of 14 ms, and keep the closed loop's gain. It was not measured.

[Later changes](staggered-input.md) replaced the tick of 3 ms, and start the send threads later.

## What stands in the way

- **The gate.** A write needs about 4.5 ms after its tick even when nothing is late, and the tick adds
  up to 3. That leaves 2.5 ms for a host whose speed varies by a third. A shorter tick costs a packet
  in each direction per request, because the load spreads over 128 connections.
- **The one disk,** once the loop has room. In the migration, the device's pauses behind large writes
  and discards cover 6 of the 16 ms of the slowest writes. A read takes 0.35 to 0.8 ms in the median,
  because the device completes a tick's reads together.
- **The sum of the CPU times.** Twice Redis at 60,000/s would be 0.76 cores for all four copies. The
  other three take 0.6 without the primary, and the primary's sockets 0.4.
- **The primary's profile is flat.** Cold reads are about 27% of it, client sockets 20%, the
  leaderboard 11%, and the executor around the commands 7%. The key index's searches are 4%, and
  appear to be cache and TLB misses even after a prefetch. We therefore did not build a way to pass
  the entry along. Applying is 8% of the source, or 1.3% of all copies.
- **The receiver merges the parts of its slot groups.** It takes 0.2 cores in windows that only
  download, and 0.4 to 0.5 in others. Keeping the parts would multiply the files of a full shard by
  ten. Segments that each hold few slots would avoid both, and were not built.
- **The cache** was not worked on. By [an earlier estimate](memory-overhead.md#result), 0.22 reads per
  request would need 100 MB.
