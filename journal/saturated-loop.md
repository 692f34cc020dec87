# What the slowest requests of a moving shard wait for

## Problem

A syncing shard met the p99 limit of 10 ms only up to 40,000 requests/s, and that rate decides its
writes per core. We blamed log writes that stall behind the move on the one disk.

## Method

`experiments/request-trace.patch` records the stages of an eighth of the connections, the long steps
of the loop and its waits, and adds run-time switches. `experiments/trace_driver.py` alternates the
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
