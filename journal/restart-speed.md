# A restart reads indexes only

## Problem

A restart took 7 s per GB on a 150 MiB/s disk, which is the time to read every byte. A value segment stores each slot's index after that slot's
records. The benchmark's one shard has all 16,384 slots, so a section has 1 to 2 KB, and the reader merged the reads of neighbouring indexes across the
records between them. A shard with 68 slots never had this problem, so the projection of 17 minutes for 150 GB applied only to clusters with few shards.

Building the tables was the next limit: 0.3 to 0.5 µs per key on one core. It also delays the end of every sync and import.

## Where the indexes are

| Option | Result |
| --- | --- |
| One read per index | Reasoned: 600,000 reads per GB |
| Move the indexes to the end of the file | Reasoned: no extra bytes, but a chunk of a section would be two byte ranges in transfers, scrubbing and backups, and nodes of 0.1.0 could not receive such files |
| An image of the tables at each checkpoint | Reasoned: the cost of a checkpoint would grow with the shard |
| Keep a download's indexes in memory ([downloaded-indexes.md](downloaded-indexes.md)) | Helped syncs only, and was not charged to the memory limit. Removed |
| **A second, contiguous copy before the directory** | A restart reads less than a twelfth of a file of 256-byte values. The wire format is unchanged |

The copy adds 5 to 7% to such a file. Files with at most 128 sections omit it, because one read per section is cheap for them, so shards of a large cluster
pay nothing. Every index block has a checksum and the loader still checks record offsets against the directory. Nothing scrubs the copy, so a damaged one
makes the loader read the sections instead of stopping the shard copy. Files of 0.1.0 gain a copy when they are compacted or transferred.
From format level 4 every file has the copy, and the scrubber checks it: see [salted-files.md](salted-files.md).

## Building the tables

This loader has since been replaced by [one that sorts](index-loading.md).

The loader went file by file. Consecutive entries then belong to different tables, and each array grows by 12.5% at a time, which copies an entry about
12 times. Now it reads a sixteenth of all indexes, finishes one slot after another, and reads the next sixteenth meanwhile. A table starts at the size that
its index bytes allow and is shrunk once.

`key_index_benchmark`, 4.2 million keys, CPU nanoseconds per key. Three alternating runs on a 32-core machine with a load average near 90; both changes together.

| Slots | Before | After |
| --- | --- | --- |
| 68 (no index copy, so this is the loader alone) | 311, 275, 308 | 200, 76, 192 |
| 16,384 | 474, 409, 510 | 123, 123, 110 |

Reserving all tables at once was rejected (reasoned): index bytes include overwritten keys, so the peak could be 2.4 times the final size. A slot with
more than an eighth of all index bytes still grows in small steps after its first batch.
