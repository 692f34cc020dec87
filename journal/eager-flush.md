# Each checkpoint moves live values out of the log

## Problem

The first design kept sealed log segments as value files, gave each an index file, and clustered by slot
only during compaction.

## Options (reasoned)

| | Keep raw segments | Copy at each checkpoint |
| --- | --- | --- |
| Extra bytes written per logged byte | 1: a kept segment is replaced by one filled with zeros | At most 1, and less under skew, because superseded records are skipped |
| Migrating one slot | Scans every segment that is not compacted yet | Reads that slot's sections |
| File formats in a checkpoint | Two, and a partial active segment | One |
| CPU | None per record | A flush per record: see [hash-index.md](hash-index.md) |

Keeping a segment saves no disk bandwidth once commits need written blocks, so we copy.

## An exact state without a pause

The flush must write what was live at the cut, while later records change the table.

| Option (reasoned) | Problem |
| --- | --- |
| Look up each log record in the table | A digest and a cache miss for each dead record. For a key overwritten after the cut, the table no longer says which version was live, and those are the hottest keys |
| A list of changed keys | 16 bytes or more per key, and random reads of the log |
| One bit per 16 log bytes | Memory grows with the window: 8 MiB per GiB. Chosen |

Applying a record sets its bit and clears its predecessor's, unless that is before the frozen cut.
Records are padded to 16 bytes for this. A dead record costs the flush a header parse and a bit test,
although its bytes are still read. A key that is created and deleted between two cuts leaves nothing, not
even a tombstone. Live records are sorted by slot 32 MiB at a time.

## Index blocks in each file, not an image of the table (reasoned)

An image of 150 million entries of 28 bytes every two minutes is 35 MB/s per shard, however few keys
changed. An index block is written once with its records, about 15 bytes per key, and travels with
the slot. The price is that a restart rebuilds the table, at the load cost in
[hash-index.md](hash-index.md). An import builds its tables the same way ahead of its log record, and
then swaps one pointer per slot.

## File order instead of versions

We planned a version in each entry: the log address plus a per-slot offset that each import raises.
It is unnecessary. An import first drops its slots from all existing files, so appending its files to
the list orders them correctly, also for a slot that returns to a former owner. A compaction writes only
current state, so its output can follow every file that existed when it began. That saves up to 8 bytes per
entry, and a loader that goes oldest first needs no version or tombstone in memory.
