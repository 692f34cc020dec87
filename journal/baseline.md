# Baseline

Commit `3a0f0732f77ad5dfad800dd8b06faf542a803e7b`, tagged `baseline`, is the first that passes the [main job](../docs/benchmarks.md) at full size.

    make && bench/main-job

That is two shards of 2 GB of values (11.6 million keys), a leaderboard of 10 million members, 1 GB of memory for each node's two copies,
30,000 checked requests/s and moves at 150 MB/s.

To compare a later commit, run its script on both builds: `bench/main-job --build-dir BASELINE/build/release`. The figures below were
taken that way too. With default flags the two scripts apply the same settings, but the baseline's own has no memory floor for small sizes.

## Hardware

One VM with 32 AMD EPYC cores, 125 GiB of memory and one ext4 virtual disk, on loopback. **It was shared with compilers and other clusters:
the load average was between 85 and 125.** This is one run. Its latencies include scheduling delay, so compare commits only side by side.

## Figures

| Gate | Result |
| --- | --- |
| Wrong answers, lost writes | 0, 0; the read-back took 17,558,137 requests |
| Client errors, timeouts and unknown outcomes in planned moves | 0 |
| Sync attempts | 1 for each shard |
| Checkpoints and log truncation on each source during its sync | At least 32, and 89 MB |
| `pinkv verify` | Passes |
| Peak resident size | 790 of 954 MiB |

| Phase | Writes/s | Write p99, p99.9 (ms) | Read p99, p99.9 (ms) | Longest stall (ms) | Writes/s per core |
| --- | --- | --- | --- | --- | --- |
| Steady | 17,994 | 42, 80 | 39, 76 | 105 | 7,047 |
| Replacement | 17,968 | 54, 132 | 48, 124 | 241 | 4,947 |
| Migration | 17,996 | 79, 215 | 71, 180 | 248 | 6,660 |
| Failover | 17,999 | 124, 264 | 157, 489 | 385 | |

| Step | Size | Duration | Rate |
| --- | --- | --- | --- |
| Preload | 4 GB and 10 million members | 238 s | |
| Replacement | 6,040 MB | 48.5 s | 125 MB/s: 150 during the download, then about 7 s to install and catch up |
| Migration | 628 MB | 18.6 s | 34 MB/s |
| Restart until healthy | Two copies | 8.4 s | |

The migration's files moved at 50 MB/s. The likely cause is that the target's primary receives each byte once and sends it twice, all under
one ceiling of 150 MB/s.

## Writes per core on a moving shard

`bench/moving-shard` with default flags, once, at a load average of 28 to 90. **No rate met every gate**, so the baseline has no valid figure
on this machine. Every answer was right.

| Offered requests/s | Writes/s per core | Write p99, p99.9 (limits 10, 50 ms) | Read p99, p99.9 (ms) | Sync (at least 150 MB/s) |
| --- | --- | --- | --- | --- |
| 20,000 | 5,576 | 27, 97 | 26, 95 | 137 |
| 10,000 | 2,714 | 12, 71 | 9.7, 63 | 144 |
| 5,000 | 1,545 | 7.3, 58 | 4.7, 43 | 132 |
| 2,500 | 1,038 | 61, 86 | 48, 75 | 114 |

The nodes used 1.45 cores even at the lowest rate, so the figure grows almost in proportion to the offered rate.

## The run before it

The first full-size run had no wrong answer or lost write, but 623,774 timeouts, a sync of 177 s and a migration of 253 s.

- Cache misses on the leaderboard were serial: see [member-prefetch.md](member-prefetch.md).
- The sync began at 150 MB/s and decayed to 3 MB/s within 100 s. That rate is its share of the controller's floor of 16 MiB/s, so the controller
  evidently took the shared disk's noise for congestion. A higher built-in floor would stall commits on slow disks (reasoned), so the floor
  became the setting `min-transfer-rate`. The benchmark sets it, which also keeps a change of the controller from changing the workload.

## An earlier comparison, with `1b35c65d1504`

[Performance](earlier-measurements.md#the-main-job-against-the-baseline) has the current comparison. It uses half of these sizes, at which the baseline passes the
memory gate, so the two tables are not comparable row by row.

    # In each checkout, after make
    CANDIDATE/bench/main-job --build-dir build/release --data-dir build \
      --shard-size 256MB --members 1000000 --transfer-rate 50MB --rate 20000

This is the [main job](../docs/benchmarks.md) at an eighth of its default shard size, on an otherwise idle VM: 32 AMD EPYC cores, 125 GiB, Linux 6.18,
ext4, loopback. Figures are the median and range of three alternating runs. Each commit uses its own `pinkv-bench`.

| Figure | `baseline` (`3a0f0732f77a`) | Candidate (`1b35c65d1504`) | Change |
| --- | --- | --- | --- |
| Steady: writes/s per core | 4,404 (4,118-4,418) | 5,209 (5,200-5,347) | +18% |
| Replacement: writes/s per core | 3,610 (3,457-3,612) | 4,186 (4,043-4,235) | +16% |
| Migration: writes/s per core | 4,087 (4,024-4,153) | 4,660 (4,636-4,668) | +14% |
| Preload: duration (s) | 20.9 (19.5-22.9) | 14.6 (14.4-14.8) | -30% |
| Replacement: duration (s) | 17.1 (17.1-17.3) | 16.8 (16.7-16.8) | -2% |
| Migration: duration (s) | 4.9 (4.4-4.9) | 4.2 (4.1-4.3) | -14% |
| Steady: write p99 (ms) | 7.7 (6.0-9.5) | 8.3 (4.9-9.9) | Ranges overlap |
| Replacement: write p99 (ms) | 14.5 (14.0-40.7) | 11.6 (9.1-16.1) | Ranges overlap |
| Replacement: write p99.9 (ms) | 117 (94-251) | 43 (27-52) | -64% |
| Replacement: longest stall (ms) | 151 (135-276) | 70 (44-71) | -53% |
| Migration: write p99 (ms) | 13.9 (10.1-65.3) | 10.3 (9.0-13.8) | Ranges overlap |
| Failover: write p99.9 (ms) | 19 (19-26) | 25 (20-50) | Ranges overlap |
| Failover: read p99.9 (ms) | 53 (46-59) | 60 (46-71) | Ranges overlap |
| Failover: longest stall (ms) | 63 (57-74) | 70 (58-92) | Ranges overlap |
| Peak resident size (MiB, limit 177) | 180 (179-181) | 165 (160-175) | -8% |

The candidate passed every gate in every run. **The baseline failed the memory gate in all three runs**, and passed the other gates.
**The candidate's median tail latencies are higher in the steady and failover phases.** The ranges overlap, so three runs neither establish
nor exclude a regression there. The host delayed the virtual CPUs in one run of each commit: by 8 s in total for the baseline, 16 s for the candidate.
