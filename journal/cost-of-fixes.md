# What the fixes since 0.3.0 cost

949dc67 and fae8941 ran alternately, three times each, on an otherwise idle VM with 32 AMD EPYC cores. Every run is listed, in order.

    bench/main-job --shard-size 500MB --members 1000000 --rate 20000
    bench/throughput --system pinkv --repeats 1 --duration 4 set get-pipelined mixed cold-pipeline cold-rank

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
