# What grows with a shard's age

## Problem

Every benchmark ran on a young shard. An old one died of small files: at 1/1024 scale, two copies ran out of descriptors at 17,460 files and could not open again.

The policy tolerated one value segment per sixteenth of the segment size, which is 36,000 files at 150 GB. A quiet shard writes one small file per checkpoint, 720 a day.
Importing a slot adds one tiny file for each source file that has the slot. We had expected the [merge of small sections](section-list.md#a-bound) to help, but it needs 32,768
sections in 32 files, and a file of a 68-slot shard has 68.

| State | Grew with | Bound now |
| --- | --- | --- |
| Value segments | Checkpoints and imports | 32 small ones, plus one per eight full ones |
| Range files | Imports | 64 per run, plus four per segment of data |
| Dropped slots in a manifest entry | Every migration, for every older file | The ranges in which the file has sections; above 32 it is rewritten |
| Descriptors | Files | Half of `RLIMIT_NOFILE`, [or up to three quarters](#descriptors) |
| Epoch history, in each manifest and stream start | Failovers | The epochs of the retained log, and 32 before them |
| Slot generations and route claims | | Already one entry per owned slot at most: a handoff removes its slots |
| Handoffs, imports, leases, lease request histories, operation records | | Already removed when they end, or by age and count |
| `removed_shards`, and the records of retired nodes | Operator commands only | Unchanged: they keep ids and names from being reused |

## Small value segments

| Option | Verdict (reasoned) |
| --- | --- |
| Merge everything below the target size | A busy shard flushes files of half the target, so every record would be written once more: about 3.9 bytes per logged byte |
| Lower the tolerated total, to one file per half segment | With 150 GB of full files, thousands of tiny ones still fit |
| Skip checkpoints until a segment is full | No extra writes, but `checkpoint-interval` would no longer hold |
| **Count only small files: below a quarter of the target, and below half the flush buffer** | Chosen. Full flushes are never merged for their size |

At the default sizes, a file that is not small has 16 MiB or 65,536 entries. 150 GB of 32 and 64 MiB files are 2,400 to 4,800, and about 330 small ones are tolerated.
`OverwritesKeepDiskUseAndWriteAmplificationBounded` gives 2.78 bytes written per logged byte and 1.85 times the live data on disk.

The price: a shard that flushes less than 16 MiB per checkpoint, 140 KB/s, now writes each record once more per factor of 16 to 512 in size. No policy avoids that and keeps the files few.

Three ways in which the count could still have grown:

- **Garbage came first,** so a shard that was always compacting never merged small files. At twice the tolerance they now come first, unless garbage exceeds 75% of the live data.
- **Leased files were never merged,** and a sync or migration can always be running. At twice the tolerance, one merge per checkpoint may take leased files. A copy
  with thousands of small files then costs a lease little of its cap.
- **Files of tiny records are full at 262,144 entries,** which can be 10 MB. Counting them as small would merge them forever.

With a small `segment-size`, the target of a compaction rises to a 4,096th of the data, up to 64 MiB.

## Handles

A key's entry had 16 bits for its file and 29 for the offset, and no spare bit. But no record starts beyond 104 MiB: a compaction ends a file at 64 MiB, and a flush holds 32 MiB and
one value of 64 MiB. So the file now has 18 bits. 262,144 files that are not small are 4 TiB, or 17 billion entries in one shard.

Opening a file searched all handles for a free one, which made loading quadratic. There is a free list now.

Wrong guess: we expected merges of 32 files to shrink a bad copy quickly enough. Each plan visits every file, so `OpensWithFewDescriptorsAndShrinks` took 27.5 s for 70,000 files. The limit of 32 exists for
the read buffers, which are small for small files. With up to 512 inputs it takes 7.6 s. Its first run took 440 s, because the simulated disk summed all file sizes for each write.

## Descriptors

Fewer files do not help a copy that already has too many, because it must open before it can compact. Immutable files therefore open on demand, and the least recently used ones close.
A file stays open from its first write to its sync, since a later descriptor need not report a failed write. The collector opens a file before it removes the name, so that it can still [shrink it in steps](file-deletion.md).

The budget belongs to the process, but only a copy's own loop can close its files. Equal shares would make one large copy reopen files while the others' shares lie unused. So a copy closes files only when the process is at
its limit and the copy has more than half an equal share. The total stays within 1.5 budgets.

## Work per checkpoint

A checkpoint copied, indexed, described and destroyed the file list several times, each in one step. `Freeze` now copies only the handles, and the other passes yield after 256 files.
The disk size and the index memory are running totals. Encoding the manifest is still one step.

## Epoch history

Two logs agree up to the end of the last epoch that both histories contain. That epoch is still in both whenever the common prefix is within both retained logs, and otherwise a full sync is needed anyway.
Version 0.2.0 compares histories from their first entries, so pruning starts at format level 3.

## Measurements

`AgingTest.NothingGrowsInAYear`: two shards of about 2 MB at 1/1024 scale, with four checkpoints, a migration and a failover each day. Maxima of the second and the fourth quarter:

| Slots per shard | Version | Files | Manifest bytes | Disk, MB |
| --- | --- | --- | --- | --- |
| 68 | 0.2.0 | 713, 721 | 34,205, 36,248 | 8.2, 8.2 |
| 68 | Now | 141, 128 | 3,729, 3,415 | 4.1, 3.9 |
| 2,048 | 0.2.0 | 737, 743 | 237,330, 227,518 | 8.9, 9.0 |
| 2,048 | Now | 102, 110 | 3,726, 5,233 | 4.5, 4.5 |

The manifest of the last row still rises, so we ran four years: 5,233, 6,802, 8,044 and 8,566 bytes, with 112 to 117 files. Its entries approach their limit of 32 dropped ranges.

Real processes: three nodes with 1,024 descriptors each, 40 MB in 68 slots, 256 KiB segments, and one small write per 5 ms with a checkpoint interval of 10 ms. One run each:

| Version | Files of one copy | Result |
| --- | --- | --- |
| 0.2.0 | 873 after 20 s, then 1,010 | The copies stop with `Too many open files`, and stay down after a restart |
| Now, on those directories | 1,012, and 126 after 15 s | Healthy after 0.5 s. All keys are right, and `verify` passes |
| Now, from the start | 134, 154, 165, 158 and 162, at intervals of 20 s | The same after 14,000 writes and a restart |
