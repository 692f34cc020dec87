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

## Costs

- Four runs is the count after merges finish. Inputs serve queries until then, so a cold rank under heavy writes needs
  more than five reads. The per-run reads are parallel. At 24 runs, writes wait.
- A full merge needs free space for a second copy of the index, and starts over after a restart. Key-range merges would
  fix both.
