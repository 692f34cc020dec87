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

Only 60% meets both goals, and narrowly. Larger checkpoint windows raise the peak.

Two more triggers:

- **Markers above 25% of the live bytes.** A tombstone must stay while an older file with garbage has
  a section of its slot. One cold file with one dead record would keep every tombstone forever, so this
  trigger compacts oldest first, which drops all markers of its inputs.
- **Too many small files.** Sixteen files of similar size are merged. Merging the smallest files
  regardless of size was rejected (reasoned): it rewrites a medium file with each group of tiny ones,
  so the amplification grows linearly.

## A trap

Dropping a tombstone because its key exists again looks safe. It is wrong while the new record is only
in the log: if that is deleted before the next cut, no second tombstone is written, and the oldest value
returns after a restart.

We checked that the model test detects this mutation and eight others: dropping all tombstones, dropping
all expiry entries, not folding in the expiry, numbering an output when it is finished, ignoring a slot
drop during a compaction, during a flush or before the cut, and forgetting that a log record replaces a
flushed one.

## Not done

Selection does not prefer files that no lease pins, and does not separate hot from cold records.
