# Merge policy of the range index

## Problem

A cold rank reads one block for the score and one per run, so five reads allow four runs. Flushes range from a few bytes
(a checkpoint each second) to tens of MB.

## Options

| Option | Assessment |
| --- | --- |
| Tiered | Half the writes in the prototype, but 6.3 blocks per rank |
| Fixed level ratio | The run count grows with the data and with small flushes (reasoned) |
| Merges of key ranges | Need little spare disk, but age order must be tracked per key range (reasoned, not built) |
| Whole runs, with the ratio (total size / newest run)^(1/4) | Chosen: four runs at any size |

Up to four merges run at once, so a long one does not block those of new runs. Imported runs share no slot with local
ones, so each joins a local run of similar size without a rewrite. Deleted collections are found by polling, and a run is
rewritten when a fifth of it is dead. Scans trigger a full merge once they have spent about its cost on cancelled entries.

## Measurements

`range_index_benchmark`, 10 million members, 59 bytes each on disk:

| Work | Bytes written per operation | Most runs at a time |
| --- | --- | --- |
| Load, 32 MiB budget | 293 to 307 | 24 |
| Load, 2 GiB budget | 161 to 220 | 12 |
| Zipf ZINCRBY, 64 MiB memtables | 61 to 185 | 10 |
| Zipf ZINCRBY, 16 MiB memtables (one run) | 266 | 13 |

The wide ranges match one 590 MB merge falling into one phase or the other.

## Reads of a cold rank

`RangeIndexTest.OnlyFilterErrorsTakeAColdRankPastFiveReads` counts each query's reads with four runs, no cache, and members of the oldest run.
Each false positive of a newer run's filter adds one read to the five, so eight is the bound.

| Filter bits per member in the newer runs | Of 10,000 ranks: five reads | Six | Seven |
| --- | --- | --- | --- |
| 10 | 9,739 | 259 | 2 |
| **24** | 9,998 | 2 | 0 |

Most lookups end in the oldest run, so a larger filter there would take 1.75 bytes per member and save nothing on members that exist (reasoned). Only a run of less than half
the size of the older ones gets 24 bits. A larger one keeps its 1% of false positives. Readers take the filter's size from the file, so the format is unchanged.

On 10 million members, the index took 2.28, 1.98 and 1.99 bytes per member, against 1.94, 1.93 and 1.93 before.
The first version took 1,000 sets of 200 members to 4.16 bytes per member, so groups of small collections keep 10 bits too.

## Three runs instead of four

Three sets of clusters with 10 million members on an 8-core VM, run alternately. Each figure is a median.

| | Four runs | Three | Valkey without persistence |
| --- | --- | --- | --- |
| ZINCRBY, thousands per second | 245, 278, 244 | 252, 260, 214 | 100, 91, 90 |
| ZREVRANK after removing a million members, CPU µs | 6.2, 6.1, 5.6 | 5.1, 4.3, 5.7 | 7.0, 8.2, 5.3 |

The ranges overlap in both rows, so four stays. In an earlier series, three runs took 4.4, 4.1 and 4.5 µs per ZINCRBY against 4.7, 4.2 and 5.1, which did not repeat.

## Many small collections

Each run takes about 150 bytes of RAM per sorted set. For 1,000 sets of 200 members that was 3.7 bytes per member in three runs and 5.0 in four.

| Option | Result |
| --- | --- |
| Pack an extent into 32 bytes instead of 40 | Saves 0.08 bytes per member and run (computed). Kept |
| Also pack a block's entry into 24 bytes | Reasoned: still 4.1 in four runs |
| **Three runs while the index exceeds 4 bytes per member** | With the packed extent, 3.99, 3.35, 3.25, 3.96 and 3.32 after five consecutive flushes |

The price is a level ratio of (total / newest)^(1/3) for such an index, so merges write more. Sets just above the inline limit of 128 members can still take 4.7 (computed).

## Costs

- Four runs is the count after merges finish. Inputs serve queries until then, so a cold rank under heavy writes needs
  more than five reads. The per-run reads are parallel. At 24 runs, writes wait.
- A full merge needed free space for a second copy of the index, and started over after a restart. It now runs
  [in steps](range-merge-steps.md).

## Small runs

The moving shard flushes 0.4 MB per checkpoint into an index of 590 MB. With four runs each flushed byte was written about twelve times, on every copy. A model with Zipf 0.99 updates gave:

| Policy | Write amplification | Merges per flush | Mean runs; above 16 MB |
| --- | --- | --- | --- |
| Four runs | 11.6 | 0.52 | 3.5; 1.9 |
| Four runs, binomial thresholds | 9.9 | 0.74 | 3.7 |
| Six runs; eight | 7.3; 5.9 | 0.29; 0.19 | 4.7; 5.8 |
| Three runs of up to 4 MB, and three larger ones | 8.5 | 0.38 | 4.7; 1.9 |
| **Three runs of up to 4 MB, and four larger ones** | 6.8 | 0.36 | 5.1; 2.2 |
| The same with 16 MB | 6.9 | 0.44 | 5.2; 2.9 |

We expected the thresholds to be the problem, but they were within 15% of the best that we found; the run count was. The limit of four exists for disk reads, so runs that stay cached need not count. A run is small up to
1/128 of the index and a quarter of the memory budget, if that is at least 1 MiB. The first version (1/32, and three larger runs) gained nothing in `MergePolicyTest`, which has no repeated members.

In the driver of [score-cache.md](score-cache.md), a request wrote 229 instead of 372 bytes after a million requests, and 274 instead of 537 after four million. The price is 0.024 more reads per request in the longer run,
where there were more large runs; in the shorter one it saved 0.016. Right after a restart a rank also reads the small runs, so up to eight blocks.
