# What the fixes of lost data since 292c9e82 cost

**No cost is shown, and one of 10 to 20% is not excluded.** The ranges of the two commits overlap in
every row.

## Method

292c9e82 (0.5) and 758ae164 ran alternately, three times each, on a separate machine with 32 cores.
Its host was noisy: the machine's CPUs waited 17 s in the second new run, and 46 s in the third old
one. The corrections after 758ae164 were not timed.

## A moving shard

    bench/moving-shard --shard-size 1300MB --members 5000000 --repeats 1 --rate 45000 --moves sync

| Figure | 292c9e82 | 758ae164 |
| --- | --- | --- |
| Writes/s per core | 17,270; 15,110; 14,645 | 17,820; 14,363; 17,752 |
| Write p99, in ms | 10.9; 17.2; 60.9 | 12.0; 20.2; 9.3 |

## Throughput

    bench/throughput --duration 2 --repeats 1 --system pinkv set set-pipelined cart 1-client

| Workload, in thousands/s | 292c9e82 | 758ae164 |
| --- | --- | --- |
| `set` | 124; 130; 117 | 163; 70; 130 |
| `set-pipelined` | 344; 349; 349 | 403; 227; 375 |
| `cart` | 154; 108; 82 | 175; 86; 134 |
| `1-client` | 1.67; 1.65; 1.02 | 2.03; 1.65; 1.28 |

Each bug's entry has its costs in availability and formats, and the [changelog](../CHANGELOG.md#060)
those that an operator must know.
