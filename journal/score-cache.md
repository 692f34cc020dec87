# Caching the scores of hot members

## Problem

The leaderboard is 20% of the main job's requests. Alone, on a node whose memory is a quarter of its data, a request took 20 µs of the primary's user time, against
4.7 µs for a cart or session. Members are ordered by hash, so a cached block of 4 KiB holds about one hot member, and each merge replaces the block.

## Options

| Option | Result |
| --- | --- |
| A larger block cache | Reasoned: 200 times the memory per hot member |
| Keep the memtable across checkpoints | Reasoned: about 100 bytes per member, and it misses members that are only read |
| **A set-associative table from member digest to score** | 21 bytes per member |

Leaderboard traffic alone, 6.25 million members, 12,000 requests/s, about 3 MB of scores, one run each on a busy machine: the primary read 42 MB/s without
the table and 33 MB/s with it. About 7 MB/s of both are merges.

We expected a factor of two. The tail of Zipf 0.99 is too long for that: 140,000 entries cover at most three quarters of the lookups. And a cold member's ZREVRANK
still reads one block in each run.

The table holds committed scores only and is consulted after the memtables, so staging and rollback never touch it. It exists only while the runs are more than
twice the cache budget, and allocates on first use, so a cached leaderboard and a replica without readers pay nothing.

## Dividing the range index's memory

On the moving shard a request read 0.10 range blocks, so a leaderboard request read 0.5. The range index took 10% of the primary's profile. Half of its budget was reserved for memtables,
which hold about 1 MB between two of that benchmark's checkpoints.

A temporary driver of `RangeHarness` ran the leaderboard's mix without top-100 on 5 million members with a budget of 40 MiB, and took a checkpoint every 5,000 requests. It counted the simulated disk's
reads in the second half of the run, so the figures are exact. Each row removes one change from the final code.

| Reads per request | After 1 million requests | After 4 million |
| --- | --- | --- |
| **All changes** | **0.340** | **0.302** |
| Memtables keep half of the budget, used or not | 0.386 | 0.373 |
| A block that was read for one score enters the block cache | 0.355 | 0.316 |
| The score blocks of a small run are cached only when a rank reads them | 0.358 | 0.320 |
| No [separate limit for small runs](range-merge-policy.md#small-runs) | 0.356 | 0.278 |
| None of these four | 0.410 | 0.370 |
| Scores take up to three quarters of the caches, not half, and blocks have one reference bit | 0.351 | 0.338 |

A block now has a use count of up to three, and the use for which it was read does not count. That alone gave 0.340 and 0.322 in the last row.
Blocks that were read for a score stay in a second cache of 128 KiB, so that lookups in hash order still share them. A collection that fits the block cache uses that as before.

The table now starts at 256 KiB and doubles when it is half full. A resize moves the entries in steps, where it used to clear them, and the 64 MiB limit is gone. Dropping slots changes their
generation, which is part of the digest, so a migration no longer empties the cache of the other slots.

What is left is mostly first accesses: about 0.28 per request after a million requests (computed from the distribution). These attempts failed:

| Attempt | Result |
| --- | --- |
| Fill spare capacity with the other scores of each block that is read (`experiments/score-prefill.patch`) | 0.378 against 0.421 after 200,000 requests, but 0.362 against 0.351 after a million and 0.308 against 0.292 after 8 million. The table took the memory of rank blocks, which we had underrated |
| Grow by half at three quarters of the capacity | 0.349 against 0.351, and 0.328 against 0.338, with the larger share for scores. It lost a fifth of the entries to conflicts even where memory was plentiful |
| Cache the score of each committed write | Not built. A staged removal of a member that exists only in the memtable leaves no entry there, so the cached score would show through |
