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
