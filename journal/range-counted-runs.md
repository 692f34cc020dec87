# Counted immutable runs

## Problem

A leaderboard can exceed RAM, needs ranks and offsets, and must be checkpointed and migrated as files under writes.

## Options

The figures are from the design prototype: one thread, 10 million members, warm page cache, no log.

| Design | ZINCRBY | ZREVRANK | Top-100 | Bytes written per Zipf update |
| --- | --- | --- | --- | --- |
| Counted runs, leveled | 3.0 us | 22 us, 3.9 blocks | 11 us | 209 |
| Counted runs, tiered | 3.2 us | 32 us, 6.3 blocks | 26 us | 100 |
| Counted copy-on-write B-tree (page counts simulated) | | | | 7,637 |

An LSM without counts has to scan for a rank: Kvrocks answered 0.6 rank queries per second at this size. A mutable tree
that is copied at each checkpoint blocks writers during the copy (reasoned). Leveled counted runs write 37 times less than
copy-on-write and read the fewest blocks, so we chose them.

## Decisions within that design

All are reasoned.

- **Both orderings have weights.** The member count is then a sum of in-memory totals and never reads the disk. A removal
  cancels its insertion in any merge, so the oldest run needs no special rule.
- **Fields sort by hash.** The first draft sorted them bytewise. That leaves only a rank as a 64-bit HSCAN cursor, which
  skips members after a deletion. The hash costs 4 bytes per member on disk.
- **A block holds one collection.** Keys need no collection prefix, and dead bytes can be counted without I/O. The cost is
  index memory: 3.7 bytes per member measured for 1,000 sorted sets of 200 in three runs, against 1.9 for one large set.
  The same data in four runs needs 5.0, which misses the budget of 4. A test that demanded 4 had passed only because its writes happened to
  end in three runs; it demands 4 again since the [merge policy](range-merge-policy.md#many-small-collections) counts memory.
- **Queries retry instead of holding a snapshot.** An attempt is synchronous. After a cache miss the query reads and pins
  the blocks, and starts again on the current layers. Cursors never outlive a suspension, so memtables need no versions.
- **Staged records go into the memtable, with an undo queue.** A separate overlay would cost each update three sets of tree
  operations (stage, remove, apply) and each query one more layer. The price is that rotating a memtable undoes and redoes
  all staged records in one turn. A full memtable waits until few are staged, or
  [moves them in steps](bug-210-long-transaction-stops-writes.md). A checkpoint does not, so one that begins
  during a transaction of millions of members stalls the loop.

## Checking the tests

Six deliberate bugs were tried against the 12 seeds of the model test. It caught three. It missed the three that ignore a
slot drop during a flush or merge, probably because slots rarely return soon enough. A dedicated test now catches those.
