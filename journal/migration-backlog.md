# A p99 of seconds in a migration

## Problem

On an idle 32-core machine, `bench/moving-shard --shard-size 1300MB --members 5000000 --rate 30000 45000` had a p99 of 10.4 ms in its first migration. The second, at 45,000 requests/s,
had a p99 of 4.6 s and a p99.9 of 4.7 s, at 128 MB/s, without an error, and with the source's primary at 0.60 cores. We have no time series of that run.

**A wrong guess:** two nearly equal percentiles looked like one stall of 4.7 s. A backlog that grows steadily gives the same figures, because its p99 is 99% of its maximum.

## Reproduction

All six copies ran on one machine, which was running other tests at a load average of about 40. So the times show only which runs fall behind. Each figure is the write p99 of one migration
at 45,000 requests/s with 5 million members.

| Data directory | Shard | p99, ms |
| --- | --- | --- |
| The machine's one disk | 500 MB | 2,089, 9,110; 1,065, 1,368; 786, 1,827, 1,032 |
| tmpfs | 500 MB | 18, 63 |
| tmpfs | 1,300 MB | 39, 18; 15, 22, 21 |
| tmpfs, with the original run's commit and command | 1,300 MB | 166 |

Semicolons separate clusters. The 786 ms is a cluster's first migration, so an earlier ownership is not needed. The run with 1,827 ms, second by second:

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7, with the handoff |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Replies, thousands/s | 39 | 37 | 32 | 33 | 27 | 38 | 60 |
| p99, ms | 209 | 410 | 762 | 1,114 | 1,516 | 1,835 | 1,794 |

Replies never stop. The source falls behind **during the download**, with its primary at 0.56 to 0.78 cores in the first row's runs, against 0.86 to 1.00 on tmpfs.

## Cause of these runs

The source's primary makes about 16,000 small reads per second at this rate. The three targets write their files to the same disk, and the script sets `min-transfer-rate` to 202 MB/s, so
the scheduler may not slow down for the clients. During that download the device wrote about 1.4 GB/s, other tests included, and its mean latency rose from about 2 to about 4.5 ms.

A pipeline waits for its cold reads and then for a commit. The generator has at most 64 connections of 16 requests to a server, so it sustains 45,000 requests/s only while a round takes
less than 23 ms. Beyond that its queue grows for as long as the download lasts.

| Candidate | Evidence against it |
| --- | --- |
| The handoff's hold | The longest took 77 ms, and the backlog builds before it |
| The write throttle, on either side | Both primaries were sampled every 200 ms in two clusters. None of 1,125 samples had a waiting writer. |
| The target's caches, stale data or replicas | The target serves nothing until the handoff |
| [The read limit](read-limit.md) | At 55,000 requests/s and 2 million members, readers waited for it at most a third of the time. Fixing it at 192 in every other half second did not visibly raise the read rate. |

Nothing in the server was changed.

## Open

- That the original run had this cause is an inference from its percentiles, its low CPU use and its slow transfer. A repetition has to keep the generator's time series.
- A nearly full disk holds writes for up to 5 s while a handover is expected, which would fit those figures too. The nodes log `disk_full` then.
- The sync at 30,000 requests/s in the last row's run had a backlog of 1.9 s on tmpfs. The generator lagged by up to 56 ms, which suggests a lack of CPU; we did not confirm that.
- With 310 MiB of memory, a burst of about 30 MiB of uncounted memory shrank the source's caches from 35 to 6 MiB, and they recover [over 30 s](memory-shares.md#the-pool). That raised its value reads
  from 9,800 to 12,900 per second. We did not find what allocates it.
- The read limit falls to 48 once a read takes over 8 ms (reasoned), which would deepen such a backlog. No half second of the sampled runs was that slow.
