# One log per copy against a shared commit journal

## Problem

The copies of a node share its IOPS, and each commits to its own log. One journal per node would need one write for all of them.

## Prototype

`experiments/commit_journal.py` models only the disk: one process per log, 8,300 Poisson arrivals of 300 bytes per second and copy, durable direct
writes over written blocks, and a cgroup cap of 3,000 write IOPS. It has no replication, reads or background work. The journal variant omits the later
copy into each shard's log, and recovery. One run of 2 s per cell on an idle VM; p50 and p99 from arrival to durability, in ms.

| Layout | 4 copies | 12 copies |
| --- | --- | --- |
| A log per copy, written every 1 ms, which exceeds the cap | 16, 65 | 40, 89 |
| A log per copy, 1,200 writes/s per node (every 3.3 or 10 ms) | 2.4, 15 | 7.3, 34 |
| One journal, 1,200 writes/s | 0.7, 1.2 | 0.7, 1.3 |

## Decision

**The journal wins under a cap, and is not built.** We had expected four paced logs to stay within the p99 limit of 10 ms, and they did not in this run.
A journal writes each byte once more, hands every commit to another thread, and adds a second source to recovery and tail truncation, on which P1 rests.
That needs its own design and fault tests.

Until then, a node under a cap should set `--group-commit fixed` and a `--commit-interval` of about 2.5 × copies / IOPS seconds.
