# 0.5 against 0.4

These are the closing measurements of the release, against 29e7a7d (0.4) and the peers. They ran on
VMs with 32 AMD EPYC cores, 128 GiB and one virtual disk, over loopback, with default node settings
unless a command names others.

Most figures are better or equal. Three are worse, or may be:

- Planned failovers in quick succession now leave writes with an unknown outcome. The cause is not
  isolated. One suspect is the [close before a promotion](bug-008-pipeline-runs-after-refusal.md).
- At equal rates a sync does up to 17% fewer writes per core, although its p99 is far lower. The
  difference is in the source and the receiver, which now [sync by slot range](slot-group-size.md).
- On a disturbed host, migrations built backlogs of seconds that those of 0.4 did not.

## The moving shard

Three alternating rounds of 0f61e71f, which lacks the commit "Pause the input of a congested port"
and the later pacing changes.

    bench/moving-shard --shard-size 1300MB --members 5000000 --repeats 1 --rate 30000 45000 60000 \
      --migration-rate 30000 45000 --peer-rate 30000 45000 60000 --peers valkey
    # 29e7a7d, through the same script and generator (--build-dir, --generator-dir):
    #   --rate 30000 45000 --migration-rate 30000 --skip-read-back --peer-rate 45000 --peers redis

**Only round 1 had a quiet host.** The host withheld the virtual CPUs for 0.6 and 76 s in round 1
(old; new; the generator's p99 lag was at most 0.5 ms in all of pinkv's trials), for 244 and 639 s
in round 2, and for 111 and 165 s in round 3 (lag up to 11 ms). Each cell lists the rounds in order.
Bold is within all gates.

| Load, requests/s | 0.5: writes/s per core | Write p99, ms | 29e7a7d: writes/s per core | Write p99, ms |
| --- | --- | --- | --- | --- |
| Sync, 30,000 | **13,400**; 11,300; 12,000 | 7.4; 28; 28 | 15,800; 14,000; 14,400 | 50; 55; 145 |
| Sync, 45,000 | **17,700**; 17,800; 16,600 | 9.3; 1,190; 76 | 19,200; 17,800; 17,200 | 19; 2,690; 477 |
| Sync, 60,000 | 22,000; 20,800; 18,500 | 13; 10,600; 16 | | |
| Migration, 30,000 | 9,500; 10,800; 9,300 | 10.4; 2,060; 830 | 9,400; 8,300; 8,900 | 18; 86; 26 |
| Migration, 45,000 | 14,200; 13,100; 13,200 | 10.5; 7,370; 3,820 | | |
| Closed loop at rest | 44,400; 27,400; 35,500 | 14; 39; 24 | 31,100; 28,100; 28,500 | 21; 27; 32 |

| Durable peer at rest | Valkey 9.1: writes/s per core | Write p99, ms | Redis 8.8: writes/s per core | Write p99, ms |
| --- | --- | --- | --- | --- |
| 30,000 | 13,300; 13,000; 13,000 | 23; 13; 14 | 13,200; 16,500; 13,800 | 12; 260; 61 |
| 45,000 | 18,300; 18,600; 18,400 | 20; 34; 15 | 18,100; 20,900; 18,000 | 18; 281; 25 |
| 60,000 | 23,300; 24,600; not run | 4,180; 3,510 | | |
| Closed loop | 25,800; 23,300; 28,700 | 39; 42; 27 | 32,500; 19,900; 22,700 | 23; 88; 63 |

- **The number: 17,700 writes/s per core in a sync, within all gates, in one round of three.**
  29e7a7d and the peers met the gates in no trial.
- Like for like that is **0.96×** Valkey (target 2×: missed), and **0.54×** Redis' closed loop
  (target 1×: missed).
- Migration: 0.70× and 0.81× the sync at equal rates in round 1, but 0.4 and 0.5 ms over the p99
  gate: **missed**. In rounds 2 and 3 all four migrations built a backlog of 0.8 to 7 s and moved
  105 to 142 MB/s, under the gate of 150. 29e7a7d's did not (163 to 175 MB/s, p99 at most 86 ms), in
  runs that the host disturbed less. **A regression is not excluded.**
- **At equal rates a sync does fewer writes per core than 29e7a7d:** 17% fewer at 30,000/s, and 1%
  at 45,000/s in the median (8% in round 1). The primary costs about the same, but the source and
  the receiver take 0.57 cores instead of 0.40 to 0.43 (round 1; at 181 instead of 166 to 171 MB/s).
- Round 1 at 45,000/s: primary 20.4 µs per request; cache 29 MB (29e7a7d: 18; target 60: missed);
  0.288 disk reads per request (0.326; target 0.22: missed). Peak memory 303 to 305 of 325 MB (305
  to 308).
- Rounds 1 and 2 read all data back and passed `pinkv verify`, with no wrong answer. Round 3 hit a
  time limit in Valkey's last trial, before it printed those gates.

## Throughput, failovers and the archive

Commit 8cca6493, on a host that withheld at most 1.1 s in any step. Three alternating runs each, in
order; one generator binary.

    bench/throughput --duration 2 --system OLD/build/release --system pinkv --system PEER... SCENARIO...

| Thousand requests/s | 0.5 | 29e7a7d | Best peer | Ratio of medians | Target |
| --- | --- | --- | --- | --- | --- |
| `set`, 512 connections | 166, 147, 165 | 129, 123, 146 | 39, 43, 37 | 4.2× | 5×: missed |
| `cart` | 178, 176, 143 | 122, 135, 120 | 46, 35, 42 | 4.2× | 5×: missed |
| `session` | 195, 175, 191 | 117, 136, 152 | 33, 52, 53 | 3.7× | 5×: missed |
| `set-pipelined`, 64 × 16 | 381, 454, 419 | 405, 450, 426 | 590, 676, 655 | 0.64× | 1×: missed |
| `zincrby`, 10 million members | 294, 255, 263 | 306, 290, 227 | 181, 140, 152 | 1.7× | 3×: missed |

The best peer of the first three rows is durable Valkey with `io-threads 4`. Durable Redis did 27,
33 and 34 and Valkey 22, 30 and 27 with one thread (medians); Redis with I/O threads and Kvrocks
were not run. In the last two it is Valkey without persistence and with `io-threads 2`; with one
thread it did 434 and 150. ZINCRBY's median is 9% below 29e7a7d's, within its range.

| Figure | 0.5 | 29e7a7d | Target |
| --- | --- | --- | --- |
| `hot-shard`, 83,000 SET/s, **data in memory**: p99; p99.9, ms (medians) | 4.8; 5.6 | 5.3; 8.5 | Within the gates. With data of 4× memory, as the target has it: **not measured** |
| `1-client`: p50; p99; p99.9, ms (medians) | 0.49; 0.74; 2.1 | 0.48; 0.77; 2.5 | At most 10% worse: met |
| `cold-rank`: thousand ZREVRANK/s | 17.8, 28.7, 28.9 | 2.6, 12.9, 3.5 | 949dc67 was not run; its recorded figure on another VM is 32 |
| Its disk reads per request (the whole machine's, with merges) | 4.8, 3.0, 3.4 | 16.4, 3.3, 12.7 | |
| Index bytes per member | 2.49, 2.47, 2.48 | 2.39, 2.33, 2.35 | At most 4: met |
| Bulk ZADD, µs per member on the primary | 3.7, 3.5, 3.5 | 4.2, 3.8, 3.4 | |

    bench/moves --data-size 150MB --members 100000 --phase-seconds 2 --rate 10000 --node-flag=--max-transfer-rate=100MB \
      --node-flag=--min-transfer-rate=100MB primary-kill primary-pause planned-failover
    bench/moves --data-size 20MB --members 1000000 --phase-seconds 2 --rate 20000 migrate-set    # each commit's own script

| Figure | 0.5 | 29e7a7d | Target |
| --- | --- | --- | --- |
| Write outage, primary killed, s | 0.29, 0.29, 0.29 | 0.30, 0.29, 0.28 | 1 s: met |
| Primary paused, s | 0.86, 0.87, 0.87 | 0.88, 0.87, 0.87 | 1 s: met |
| Longest write pause in five planned failovers, ms | 261, 260, 260 | 266, 264, 266 | The script's gate of 50 ms: missed by both |
| **Writes of unknown outcome in those failovers** | **756, 448, 546** | 0, 0, 0 | **None: missed, a regression** |
| Handoff of a million members: longest hold, ms | 1.6, 2.4, 1.2 | 1.9, 2.6, 1.1 | 10 ms: met |
| Delay of a redirected write, ms | 5.0, 4.4, 2.7 | 7.0, 5.6, 1.4 | 10 ms: met |
| That migration's duration, s | 1.4, 1.2, 1.4 | 2.0, 1.9, 2.0 | |

In two of three runs of each version, the gate "another slot commits writes during the hold" failed:
none of the 7 to 18 writes sent in a hold of under 2 ms finished within it. No run had a wrong
answer or a lost write.

    bench/archive --seconds 4 --shard-size 250MB     # one run; four shards, 60,000 requests/s, a file:// store on the same disk

The archive costs 2.4% of the CPU time: 1.64, 1.59, 1.52 cores against 1.59, 1.53, 1.52,
alternating. After the loss of every node, the last 1.5 s of writes were missing (target 5 s: met).
A backup of 1.4 GB ran at 668 MB/s, and its restore to three copies at 101 MB/s.

    bench/sale --shard-size 600MB --scenarios surge --bottleneck core --factors 3.5 --seconds 15   # one run, cut off by a time limit after the serial clients

Serial clients at 3.5×: goodput **75%** of 47,255 requests/s (target 90%: missed); p99 496 ms 2 s
after the surge, against 7 ms before (missed).

## Disk use

Three alternating runs of 8cca6493 on a **busy** machine, at about a third of the idle rate.

    bench/throughput --duration 2 --system OLD/build/release --system pinkv overwrite

| Figure | 0.5 | 29e7a7d | Target |
| --- | --- | --- | --- |
| Peak disk use over live data | 1.93, 1.91, 1.93 | 2.03, 1.91, 1.98 | At most 2: met |
| Write amplification | 2.87, 2.87, 2.88 | 2.79, 2.87, 2.80 | At most 3: met |
| Index bytes per key | 36.3, 36.5, 36.4 | 36.3, 36.2, 36.2 | At most 40: met |

## Not measured

The hot shard with data of 4× memory; the fleet on one machine; the other sales; throttled moves;
import speed.

## The unknown outcomes follow the generator's timeout

`pinkv-bench` disconnects a replica or former primary that is silent for 250 ms. In one run each of
`planned-failover` on a busy machine, that default gave 441 unknown outcomes, and `--replica-timeout 5s`
gave none. So the server closes no busy connection, but holds its replies for longer than 0.4 did. The
likely hold is that of a repeated redirect, which waits 250 ms for the end of its pipeline. That is not
confirmed, and the generator's default is unchanged.
