# An overlay for uncommitted writes, and one cut address

## Problem

A hot key must take its next write before the previous one commits, so commands have to read uncommitted results. A failover
may discard those results.

## Wrong guess: apply first, commit later

The first design put writes into the indexes at once and gave each checkpoint a begin and an end address, with the log
between them replayed over it. Review found two faults before any code existed:

- Compaction would drop a value because a newer one had replaced it. If a failover then discarded the newer one, the key had no value left.
- Replaying a range of the log over files that already hold part of it is harmless for values, but rank weights add up. A migration could have counted a member twice.

An undo log would repair the first fault only if compaction also consulted it, and would not repair the second (reasoned).

## Decision

The indexes see committed batches only. The primary keeps the rest in an overlay, and discards it when it loses its role. The
applied address is then an exact state, so a checkpoint needs one cut and each record is replayed once. A reply waits for
the end address of the newest overlay entry that it read; a read of committed state waits for no address.

## The overlay's table

`store_benchmark`: 256-byte SETs on one thread, with the log, apply and checkpoints, over 16,384 slots. CPU ns per write in
three alternating runs. The load average was 120 to 190 on 32 cores, so only the comparison means much.

| Table | 1,000 keys | 1,000,000 keys |
| --- | --- | --- |
| Abseil hash map, entries erased at apply | 975, 1,168, 1,013 | 3,062, 3,113, 3,219 |
| Ring of entries with hash chains of sequence numbers (chosen) | 1,139, 1,112, 951 | 2,547, 2,302, 2,056 |

The map's lookups, insertions and erasures were 18% of the profile. The ring retires a batch by advancing one counter.

With 68 slots and a million keys a write took 1,706 and 1,722 ns in two runs. The store's own functions were 11% of that profile.
The largest items were the hash index's prefetch (17%) and the kernel's zeroing of new pages (14%).

## Large batches

A batch of millions of members is applied in steps, so that heartbeats continue. Between two steps a collection can be
without a key, in the middle of a rename or before its key is written, and a merge must not drop it.

Wrong guess: that it is safe to report every collection live between steps. Six of 800 model-test seeds stopped a copy with
"a key of weight 2". One merge had dropped a dead collection's -1 entries, and a later one, told that it was live, added the two +1
entries around them. A dead collection must stay dead. Now only the collections that the partial batch has touched are kept.
