# Closing measurements of 0.6 on one shard

`3466cfc3` against `d3ac0156`, which precedes this release's speed work, and against the peers. Each series ran on an
idle VM with 32 AMD EPYC cores, 128 GiB and one virtual disk, over loopback. Each cell lists its runs in order.

| Target | Measured | Verdict |
| --- | --- | --- |
| A sync at 1.5× the best durable peer, or about 28,000 writes/s per core, within the gates in three runs of three | 22,920 at 55,000 requests/s, or 1.05×. All gates held in one run; a second met those of its trial with 25,643. | **Missed** |
| A migration at 0.7× that, or 19,600 | 13,669 with a p99 of 18 ms | **Missed** |
| One serial client at most 10% worse | SET 4% faster; SET EX 16 to 19% faster in two runs | Met |
| The failover outage, likewise | Unchanged in two runs | Met |
| The closed loop, likewise | SET +18%, pipelined SET -4%, `cart` -2%, `session` -6% | Met |
| The moving shard's closed loop | 13 and 17% lower in two quiet pairs, but equal in [four later ones](#a-repetition) | Met |

**What stands in the way:** the p99 limits the rate, and the rate decides the figure. At 60,000 requests/s the p99 was
10.2 to 12.4 ms, and the copies took 1.47 to 1.64 cores, where 28,000 permits 1.29. The primary takes 14 to 17 µs per request,
against a floor of 8.5. The peers also gain from a higher rate, so at 55,000/s 1.5× would be 32,800. Single stalls
of 40 to 240 ms fail a trial on a quiet host too; they resemble [the disk's](log-write-tail.md), but were not traced. A migration
has six busy copies, which take 2.0 cores, and no change reduced the three receivers' 0.77.

**Not measured,** because the series reached its time limit: a new profile, the multiplexers' goodput in an overload,
the third run of the failovers, SET EX and the new migration, and Redis in more than one round.

## The moving shard

    bench/moving-shard --shard-size 1300MB --members 5000000 --repeats 1 --rate 45000 55000 \
      --migration-rate 45000 --peer-rate 45000 55000 --peers valkey redis
    # d3ac0156, with the same script and generator: --rate 55000 --migration-rate 45000 --skip-read-back

The versions alternated, the old one first. **The host starved round 1:** it withheld 176 s of CPU time from the old
version and 541 s from the new one. In the other rounds it withheld less than 1 s.

Bold is within all gates. Only round 2 reported the read-back and `pinkv verify`, which passed with a peak of
312 of 325 MB. Time limits ended round 1 among the peers and round 3 in its migration, so italic figures met only the gates of
their own trial. No round that reported its answers had a wrong one.

| Load, requests/s | `3466cfc3`: writes/s per core | Write p99, ms | `d3ac0156`: writes/s per core | Write p99, ms |
| --- | --- | --- | --- | --- |
| Sync, 45,000 | 18,404; 21,402; *21,286* | 465; 206; 7.9 | See [below](#each-changes-own-gain) | |
| Sync, 55,000 | 21,593; **22,920**; *25,643* | 1,270; 9.9; 8.6 | 9,881; 20,791; 21,956 | 29,229; 17.7; 113 |
| Migration, 45,000 | 11,947; 13,669 | 4,424; 18.2 | 9,812; 13,080; 15,423 | 161; 12.9; 3,555 |
| Closed loop at rest | 26,873; 46,727; 44,345 | 39; 16; 13 | 37,619; 49,184; 50,775 | 17; 10; 11 |

| The same runs | `3466cfc3` | `d3ac0156` |
| --- | --- | --- |
| Sync at 55,000: primary, µs per request | 15.2; 16.1; 13.8 | 30.9; 17.2; 16.0 |
| Its source, cores | 0.30; 0.28; 0.26 | 0.32; 0.30; 0.27 |
| Its receiver, cores | 0.29; 0.23; 0.22 | 0.41; 0.30; 0.29 |
| Its cache, MB | 22; 19; 25 | 17; 24; 24 |
| Its MB/s | 163; 181; 181 | 121; 182; 178 |
| The migration's MB/s | 113; 170 | 165; 174; 114 |
| The closed loop, thousand writes/s | 31.0; 89.3; 80.9 | 66.2; 102.6; 97.7 |

| Durable peer at rest | Valkey 9.1, rounds 1 and 2: writes/s per core | Write p99, ms | Redis 8.8, round 2, twice at 55,000 | Write p99, ms |
| --- | --- | --- | --- | --- |
| 45,000 | 18,325; 18,307 | 19; 17 | 18,050 | 16 |
| 55,000 | 21,423; 21,610 and 21,854 | 28; 21 and 17 | 21,503 and 21,267 | 19 and 18 |
| Closed loop | 25,724; 28,906 | 30; 27 | 35,613 | 21 |

- At 55,000/s the quiet pairs gained 10 and 17%, less than the 25% at 45,000/s below.
- Like for like the median is 1.16× Valkey at 45,000/s and 1.05× at 55,000/s. It is 0.64× Redis' closed loop. No peer met the latency gate.
- **The closed loop seemed to have regressed.** Over the five quiet runs of each side in both series, the medians are equal at 89,000
  writes/s, and the ranges are 72,500 to 102,600 before and 75,900 to 101,800 after. But both runs of the later commit lost.
- **The migration shows no clear gain,** and its p99 was higher in the only quiet pair. The old version's third migration built a backlog of 3.6 s on a quiet host, for an unknown reason.

### A repetition

Four more alternating pairs tested the closed loop's loss, which did not recur. `1458a74d` adds the fix of bug 568. The host withheld under 0.5 s per run. Nothing was read back.

    bench/moving-shard --shard-size 1300MB --members 5000000 --rate 45000 --moves sync --repeats 1 --skip-read-back

| Figure | `1458a74d` | `d3ac0156` |
| --- | --- | --- |
| Closed loop, thousand writes/s | 86.1; 86.1; 86.1; 104.1 | 81.7; 86.3; 86.8; 85.3 |
| Sync at 45,000, writes/s per core (median +18%) | 17,777; 20,701; 19,461; 22,676 | 17,074; 16,826; 18,197; 16,727 |
| Its write p99, ms | 11.8; 167; 9.7; 7.7 | 17.5; 11.5; 9.5; 12.6 |
| Its primary, µs per request | 20.3; 16.3; 18.3; 15.6 | 21.1; 20.4; 19.3; 21.4 |

The new version's primary varies more than the old one's, for an unknown reason. Stalls of over 100 ms showed in both versions over all series, and remain untraced.

## Each change's own gain

Five builds ran in turn, three times, in the order of the table. The middle three are `d3ac0156` with only
one area's commits up to `61e3acbe`. The host withheld less than 1 s of CPU time in any five minutes.

    bench/moving-shard --shard-size 1300MB --members 5000000 --rate 45000 --moves sync --repeats 2 --skip-read-back

Italic figures met every gate except the read-back, which was skipped.

| Sync at 45,000 requests/s | Writes/s per core | Gain of the median | Write p99, ms | Write p99.9, ms |
| --- | --- | --- | --- | --- |
| `d3ac0156` | 17,466; 16,662; 16,244 | | 11.3; 11.5; 15.7 | 23; 16; 27 |
| [Cheaper slot groups](slot-group-size.md), with the kept parts | *18,636*; 19,111; 16,951 | 12% | 9.3; 10.4; 15.7 | 15; 17; 29 |
| [Huge pages](heap-on-huge-pages.md) and [prefetching](second-prefetch.md) | 17,896; *18,306*; 17,636 | 7% | 10.5; 9.3; 11.5 | 21; 13; 25 |
| The [pin](cpu-pinning.md), the [tick and the replies' order](tick-length.md) | 20,919; *19,751*; *20,111* | 21% | 42.5; 9.2; 8.8 | 64; 19; 13 |
| `61e3acbe`, with all of them | 19,735; *22,360*; 20,845 | 25% | 10.0; 8.0; 10.1 | 14; 12; 17 |
| The same at 60,000 requests/s | 24,315; 24,434; 21,991 | | 10.2; 10.6; 12.4 | 14; 19; 17 |

| The same runs | Primary, µs per request | Its user time | Source, cores | Receiver, cores | Cache, MB |
| --- | --- | --- | --- | --- | --- |
| `d3ac0156` | 20.2; 21.0; 21.9 | 10.0; 10.4; 10.8 | 0.30; 0.33; 0.32 | 0.28; 0.30; 0.30 | 25; 29; 27 |
| Slot groups | 19.4; 19.1; 22.4 | 9.4; 9.3; 10.9 | 0.30; 0.28; 0.30 | 0.23; 0.22; 0.23 | 27; 31; 30 |
| Huge pages, prefetching | 19.2; 19.2; 19.2 | 9.2; 8.9; 9.0 | 0.29; 0.29; 0.30 | 0.30; 0.27; 0.29 | 26; 23; 30 |
| Pin, tick, order | 16.2; 17.1; 17.1 | 7.1; 7.3; 7.2 | 0.25; 0.28; 0.26 | 0.26; 0.28; 0.27 | 28; 30; 27 |
| `61e3acbe` | 18.1; 15.7; 16.9 | 7.8; 6.4; 6.9 | 0.28; 0.24; 0.26 | 0.23; 0.22; 0.23 | 25; 27; 26 |
| At 60,000 requests/s | 15.0; 14.9; 16.9 | 6.5; 6.2; 7.8 | 0.30; 0.30; 0.32 | 0.23; 0.23; 0.25 | 26; 26; 18 |

| The closed loop at rest, before those syncs | Thousand writes/s | Writes/s per core | Write p99, ms |
| --- | --- | --- | --- |
| `d3ac0156` | 88.9; 80.4; 72.5 | 43,890; 42,582; 40,152 | 12.7; 13.8; 15.3 |
| Slot groups | 79.6; 82.7; 78.4 | 42,534; 41,619; 41,656 | 13.3; 14.1; 15.9 |
| Huge pages, prefetching | 88.3; 87.6; 88.3 | 44,251; 41,195; 44,109 | 12.6; 15.8; 13.8 |
| Pin, tick, order | 86.3; 97.2; 95.2 | 45,199; 50,447; 49,923 | 12.5; 10.9; 10.9 |
| `61e3acbe` | 75.9; 91.7; 101.8 | 41,538; 45,127; 49,020 | 13.2; 11.8; 10.1 |

- **The loop's changes are most of the gain.** All three runs are above the old range.
- **The slot groups' own gain is the receiver's 0.07 cores, or 4%.** They do not touch the primary, so its 19.1 to
  22.4 µs show the noise between runs, and so does the rest of their 12%.
- **Huge pages and prefetching** are just above the old range, but the primary's 19.2 µs are within that noise.
  Only the user time, 13% less, is below all six runs without them.
- **The gains do not add up:** the range of all changes together overlaps that of the loop's alone, and the
  primary's cost is the same in both. Three runs do not resolve what the prefetching adds to a pinned loop.
- One p99 of 42 ms is unexplained. The generator's lag was normal in it.

Two earlier sets of runs on such a VM are in the entries that they decided. Single switches of the loop are in
[cpu-pinning.md](cpu-pinning.md#result), [tick-length.md](tick-length.md) and [log-write-tail.md](log-write-tail.md).
A [loss of 3 to 9%](slot-group-size.md#the-idle-vm-showed-no-gain-in-the-main-figure) on a shard of half this size
ended the keeping of parts.
The final build merges them, and its receiver still takes 0.22 to 0.23 cores on a quiet host.

## Commands and failovers

The host withheld at most 1.6 s in each of these steps.

    bench/throughput --duration 2 --system OLD --system NEW --system PEER... set set-pipelined cart session 1-client

| Thousand requests/s | `3466cfc3` | `d3ac0156` | Durable Valkey, 4 I/O threads | Valkey without persistence, 2 |
| --- | --- | --- | --- | --- |
| `set` | 167; 172; 137 | 150; 136; 142 | 45; 34; 36 | 72; 78; 82 |
| `set-pipelined` | 436; 366; 386 | 412; 404; 390 | 56; 49; 60 | 487; 441; 460 |
| `cart` | 169; 167; 165 | 184; 170; 135 | 49; 47; 37 | |
| `session` | 181; 183; 185 | 198; 157; 195 | 56; 46; 49 | |
| `1-client` | 1.83; 1.82; 1.83 | 1.73; 1.77; 1.72 | | |

| Figure | `3466cfc3` | `d3ac0156` |
| --- | --- | --- |
| `1-client`: p50; p99, ms (medians) | 0.54; 0.83 | 0.56; 0.92 |
| `set`: disk writes, MB/s (medians of windows of 2 s; not explained) | 253 | 133 |
| One serial client's SET EX: p50, ms | 0.65; 0.55 | 0.80; 0.66 |
| Its p99, ms | 1.10; 0.90 | 1.26; 1.13 |
| 32 multiplexers, `cart,session`, closed loop: thousand requests/s | 336; 326 | 250; 343 |
| Write outage, primary killed, s | 0.30; 0.29 | 0.31; 0.29 |
| Primary paused, s | 0.88; 0.87 | 0.87; 0.87 |
| Longest write pause in five planned failovers, ms (gate 50: missed) | 262; 260 | 262; 260 |
| Writes of unknown outcome in them (gate 0: missed) | 729; 891 | 1,120; 1,034 |

SET EX and the multiplexers are 2 s of `pinkv-bench` on a new local cluster. The failovers use the
[command of 0.5](release-0.5-measurements.md#throughput-failovers-and-the-archive), and read all data back without a loss.
