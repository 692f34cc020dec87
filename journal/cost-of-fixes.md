# What the fixes since 0.3.0 cost

In each comparison, 0.3.0 (949dc67) and a later commit ran alternately, three times each, on an otherwise idle VM with 32 AMD EPYC cores. Every run is listed, in order.

    bench/main-job --shard-size 500MB --members 1000000 --rate 20000
    bench/throughput --system pinkv --repeats 1 --duration 4 set get-pipelined mixed cold-pipeline cold-rank

## At fae8941

All six runs of the main job passed their gates, with no wrong answer or lost write.

| Figure | 949dc67 | fae8941 |
| --- | --- | --- |
| Steady write p99, ms | 4.2, 4.3, 4.1 | 4.5, 5.6, 4.6 |
| In the replacement | 4.8, 4.9, 4.7 | 5.0, 5.6, 5.6 |
| In the migration | 6.7, 5.3, 6.4 | 8.2, 7.9, 9.1 |
| Longest stall in the migration, ms | 11, 8, 11 | 19, 14, 14 |
| In the failover | 113, 64, 80 | 81, 87, 87 |
| Peak memory of a node, MiB | 240, 233, 237 | 245, 244, 243 |
| SET, thousands per second | 119, 105, 149 | 147, 120, 143 |
| Pipelined GET | 716, 820, 814 | 806, 774, 808 |
| Mixed | 308, 305, 305 | 311, 256, 266 |
| Cold pipeline | 29.5, 27.7, 28.7 | 30.8, 25.8, 26.1 |
| Cold ZREVRANK | 22.3, 18.8, 30.7 | 5.3, 8.2, 7.1 |
| Its disk reads per request | 2.8, 3.7, 3.2 | 8.8, 4.2, 6.8 |

Cold ZREVRANK is three times slower. The likely cause is bug 4's fix, which verifies the whole 64 KiB chunk around each block that it reads. No fix was timed by itself.

## At 477916c

There was no warm-up run. No run had a wrong answer. All six runs of the main job read all data back, lost no write and passed `pinkv verify`; `bench/throughput` does no read-back.
**The second run of 477916c failed the memory gate:** a node peaked at 260 MiB with a limit of 255 MiB. Every other gate passed.

| Figure | 949dc67 | 477916c | Ratio of medians |
| --- | --- | --- | --- |
| Steady write p99, ms | 3.6, 4.9, 4.7 | 7.3, 9.7, 8.3 | 1.77 |
| In the replacement | 4.5, 5.4, 5.5 | 8.3, 9.6, 9.5 | 1.76 |
| In the migration | 10.0, 7.9, 11.1 | 10.4, 12.2, 20.6 | 1.22 |
| Longest steady stall, ms | 7, 10, 10 | 19, 25, 16 | 1.90 |
| In the replacement | 15, 16, 18 | 19, 27, 18 | 1.18 |
| In the migration | 15, 13, 26 | 17, 20, 31 | 1.34 |
| In the failover | 64, 80, 82 | 67, 88, 86 | 1.08 |
| Peak memory of a node, MiB | 243, 238, 236 | 251, 260, 246 | 1.05 |
| SET, thousands per second | 166, 146, 127 | 130, 133, 145 | 0.91 |
| Pipelined GET | 998, 815, 738 | 764, 754, 848 | 0.94 |
| Mixed | 332, 337, 282 | 227, 216, 194 | 0.65 |
| Cold pipeline | 28.3, 28.1, 25.7 | 26.0, 22.0, 26.7 | 0.92 |
| Cold ZREVRANK | 21.6, 32.2, 26.7 | 6.0, 11.2, 5.2 | 0.22 |
| Its disk reads per request | 3.7, 2.1, 2.8 | 7.7, 3.4, 7.8 | 2.75 |
| Mixed p99.9, ms | 9.0, 7.8, 9.1 | 11.0, 187, 12.4 | 1.37 |

The steady write p99 is three quarters higher, mixed throughput is a third lower, and cold ZREVRANK is 4.5 times slower. The ranges of the two commits overlap for SET, pipelined GET,
the cold pipeline, the migration and the failover.

Most of the cost in write latency and mixed throughput is new since fae8941. A likely cause is the [clock check](bug-201-paused-primary-uses-outdated-time.md#second-fix), which adds
a round trip to scripts, EXEC and writes with a TTL. This comparison timed no fix by itself, and the cause of the higher memory peak was not investigated.

## At 71f2405

There was no warm-up run. All six runs of the main job passed every gate: no wrong answer, no lost write, and each node within its limit of 255 MiB. All six runs of `bench/throughput` exited with 0.

| Figure | 949dc67 | 71f2405 | Ratio of medians |
| --- | --- | --- | --- |
| Steady write p99, ms | 5.1, 5.0, 4.9 | 7.8, 10.1, 10.1 | 2.01 |
| In the replacement | 5.0, 8.8, 12.7 | 8.5, 37.1, 8.1 | 0.97 |
| In the migration | 8.1, 9.4, 9.7 | 28.7, 26.0, 11.3 | 2.76 |
| In the failover | 6.3, 7.7, 9.2 | 15.3, 23.6, 10.4 | 1.98 |
| Longest steady stall, ms | 12, 15, 12 | 15, 20, 22 | 1.69 |
| In the replacement | 12, 36, 30 | 22, 93, 16 | 0.73 |
| In the migration | 18, 15, 17 | 46, 33, 19 | 1.93 |
| In the failover | 68, 64, 67 | 89, 127, 53 | 1.31 |
| Peak memory of a node, MiB | 232, 231, 246 | 247, 241, 241 | 1.04 |
| SET, thousands per second | 149, 121, 106 | 100, 113, 141 | 0.93 |
| Pipelined GET | 865, 880, 670 | 797, 800, 888 | 0.92 |
| Mixed | 279, 339, 313 | 219, 246, 259 | 0.79 |
| Cold pipeline | 26.8, 28.5, 27.7 | 23.0, 23.5, 18.1 | 0.83 |
| Cold ZREVRANK | 17.7, 22.6, 14.7 | 4.7, 4.4, 3.7 | 0.25 |
| Its disk reads per request | 3.5, 3.2, 4.8 | 7.3, 7.9, 10.9 | 2.24 |
| Mixed p99.9, ms | 9.7, 6.8, 8.4 | 11.1, 9.7, 8.5 | 1.16 |
| SET p99.9, ms | 9.8, 12.1, 13.8 | 15.1, 293, 11.6 | 1.25 |

The write p99 is twice as high in the steady phase and the failover, and 2.8 times as high in the migration, whose longest stall has doubled. Mixed throughput is a fifth lower, the cold pipeline
is a sixth slower, and cold ZREVRANK is four times slower. The ranges of the two commits overlap for SET, pipelined GET, the replacement, the steady and failover stalls, peak memory and both p99.9 figures.

The VM shared its host. Its CPUs waited for the host's for 4, 4 and 14 s in the runs of 949dc67, and for 5, 21 and 9 s in those of 71f2405. The run with 21 s had the worst replacement, the worst failover
and the SET p99.9 of 293 ms. The run with 5 s had the worst migration, so that wait does not explain it. The cause of the migration's latency was not investigated.

This comparison timed no fix by itself, and did not time 71f2405 against 477916c. Later commits were not measured.
