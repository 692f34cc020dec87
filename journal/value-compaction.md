# Compacting value segments

## Problem

Overwrites leave garbage. The goals are at most 2× the live data on disk and at most 3 bytes written
per logged byte, without disturbing commits.

## Where the survivors go (reasoned)

Appending live records to the replicated log keeps all copies' files identical. But each byte then
crosses the network twice and queues ahead of client writes, and a slot stays spread over the whole
shard. Each copy therefore compacts by itself, into files clustered by slot. The price: files differ
between copies, so one sync has one source.

## When

Compaction starts when garbage plus markers (tombstones and expiry entries) exceed a share of the live
bytes, and takes the files with the highest garbage ratio. Measured on the simulated disk with
`KeyIndexTest.OverwritesKeepDiskUseAndWriteAmplificationBounded`: 50,000 keys with 256-byte values,
overwritten five times uniformly, with a checkpoint after each 3% of the data. Both columns include the
log; the peak includes replaced files that wait for the next checkpoint.

| Threshold | Peak disk / live records | Bytes written / logged bytes |
| --- | --- | --- |
| 30% | 1.67 | 3.42 |
| **60%** | 1.96 | 2.63 |
| 100% | 2.39 | 2.32 |

Only 60% met both goals, and narrowly. Larger checkpoint windows raise the peak. The threshold is now 50%; see below.

Two more triggers:

- **Markers above 25% of the live bytes.** A tombstone must stay while an older file with garbage has
  a section of its slot. One cold file with one dead record would keep every tombstone forever, so this
  trigger compacts oldest first, which drops all markers of its inputs.
- **Too many small files.** Sixteen files of similar size are merged. Merging the smallest files
  regardless of size was rejected (reasoned): it rewrites a medium file with each group of tiny ones,
  so the amplification grows linearly. The first tolerance was [far too high](aging.md).

## A trap

Dropping a tombstone because its key exists again looks safe. It is wrong while the new record is only
in the log: if that is deleted before the next cut, no second tombstone is written, and the oldest value
returns after a restart.

We checked that the model test detects this mutation and eight others: dropping all tombstones, dropping
all expiry entries, not folding in the expiry, numbering an output when it is finished, ignoring a slot
drop during a compaction, during a flush or before the cut, and forgetting that a log record replaces a
flushed one.

## At full write speed

`bench/throughput overwrite` (2 million keys, 4 MiB segments) used 2.25 to 2.52 times its live data. We blamed the one serial compaction task. But a run at a quarter of
the speed still used 2.11 times: the log and the replaced files each stay for up to two checkpoints, and an eighth of the data in either triggered one.

One run per row on an idle 32-core VM, at 250,000 to 280,000 writes/s. The three copies write 620 to 690 MB/s to one disk.

| Garbage | Checkpoint trigger: log, replaced files | Workers when behind | Disk / live: end, peak | Write amplification |
| --- | --- | --- | --- | --- |
| 60% (0.1.0, another VM) | 1/8, 1/8 | 1 | 2.25, 2.52 | 2.76 |
| 45% | 1/24, 1/16 | 1 | 1.97, 2.06 | 2.78 |
| 45% | 1/24, 1/16 | 4 | 1.97, 2.08 | 2.96 |
| 50% | 1/48, 1/48 | 1 | 1.94, 2.05 | 2.94 |
| **50%** | **1/48, 1/48** | **4** | 2.00, 2.04 | 2.99 |

Smaller triggers and less garbage gave the whole gain in these single runs. Several workers, each with its own slot range, run once garbage is 10 points above the threshold.
We expected to remove them, but three alternating runs on an 8-core VM, at about 190,000 writes/s, showed a gain:

| Variant | Disk / live at the end | Peak | Write amplification | CPU µs of the primary |
| --- | --- | --- | --- | --- |
| One worker | 2.06, 2.05, 2.01 | 2.10, 2.05, 2.01 | 2.78, 2.81, 2.83 | 4.66, 4.63, 5.23 |
| **Up to four** | 1.94, 1.92, 1.95 | 2.02, 2.01, 2.00 | 2.92, 2.89, 2.87 | 4.87, 4.84, 4.95 |
| Up to four, and background work guaranteed five times the log's bytes instead of two | 1.94, 1.95, 2.04 | 2.00, 2.06, 2.04 | 2.94, 2.89, 2.93 | 4.77, 4.81, 4.48 |

**The workers save 0.1 times the live data on disk, for 0.09 more write amplification.** They stay.

The peak stays just above 2 when writes saturate the copy. We guessed that the scheduler's guarantee was too low for flush and compaction together. The last row refutes that.

We then ran several workers from the threshold on, and rounded their number to the nearest instead of down. A later build on the same VM, at about 215,000 writes/s:

| Variant | Disk / live at the end | Peak | Write amplification |
| --- | --- | --- | --- |
| **Unchanged** | 2.01, 2.02, 2.00 | 2.01, 2.03, 2.00 | 2.94, 2.91, 2.96 |
| Always several workers | 1.89, 1.83, 1.87 | 1.92, 1.93, 1.89 | 3.06, 3.03, 3.07 |

That exchanges one miss for the other, so it was not kept. By interpolation, a setting between them would meet both goals by only about 1%.

## Eager against lazy compaction

The same scenario with the 1/48 triggers, one run each in sequence, on a loaded machine at 100,000 to 200,000 writes/s. Compaction keeps up at that rate, so the
threshold decides. Byte counts depend little on the other load; CPU times do, and are omitted.

| Garbage | Disk / live: end, peak | Write amplification |
| --- | --- | --- |
| 30% | 1.53, 1.69 | 3.25 |
| 45% | 1.70, 1.73 | 2.88 |
| **50%** | 1.77, 1.93 | 2.89 |
| 55% | 1.81, 1.82 | 2.75 |
| 100% | 2.32, 2.32 | 2.35 |
| Never (by a mistake in the experiment) | 6.47, 6.47 | 2.15 |

Everything from 45 to 55% meets both goals. The log and the flush alone write 2.15 bytes per logged byte, so laziness can save at most a quarter of the writes.

## Leased files (reasoned)

Rewriting a file that a lease pins frees nothing, and its size then counts against the lease cap. Compaction therefore considers only the unleased files and their own garbage
ratio, so clean files are not rewritten to offset leased garbage. Once all garbage exceeds the live data, leases are ignored: the disk stays bounded, and the cap decides
about the lease. Files without live records, and the marker trigger, ignore leases too. Garbage that a lease sheltered is compacted after the next checkpoint.

## Not done

Selection does not separate hot from cold records.
