# Prefetching twice, and what else the primary's user time allowed

## Problem

The primary of the moving shard had 9.1 µs of user time per request, against a floor of 3.6, and 0.30 disk reads per request. Its profile by function is flat, so we grouped the samples by source line
and by stage, and looked for whole kinds of cost. [The heap's address translations](heap-on-huge-pages.md) were the largest. This entry has the others.

Unless stated, figures are from a busy 32-core AMD VM, with a shard of 330 to 400 MB and the mixed load at rest at 45,000 requests/s, under `perf`. Two equal clusters differ there by up to 6%, so a
change was either switched every 23 ms within one process, or judged by the shares of its own functions. A share of 1% of the primary's user time is about 0.09 µs.

## What was not the cause

| Suspect | Finding |
| --- | --- |
| Commits since 292c9e82 | Both versions ran at the same time. No stage's share differs by more than 0.6% of the user time. |
| Allocations | 0.25 calls of `malloc` per request, half of them for a cold member; see below. The pool for frames and buffers takes 1.5%. |
| Copies | All of `memmove` is 5%, mostly first accesses of its source or destination |
| Checksums; clock reads | 2%; 0.5% |
| Scans over all connections | None in the profile |
| The code's pages | 1% with the code on huge pages |

## The parser's prefetch comes too early

The top source lines were accesses to exactly what the parser had prefetched: the key's entry, the cached value's header, the overlay's bucket and the request itself. While requests read the disk, up to
512 are prepared before any executes, so that their reads start together. The kernel then submits those reads, and a batch with a cold value executes a millisecond later.

The scheduler now prefetches again just before it executes: for the next 24 requests their connections, then their sessions and lists, then their buffers, and then their keys and values. A port without
recent disk reads skips this, because it executes each group of 64 as soon as it is parsed.

| Variant, switched within one process | Samples in execution, with the second prefetch | In parsing and in starting loads |
| --- | --- | --- |
| None | 2,092 | 1,141 |
| Groups of 10 requests | 1,943 | 1,099 |
| **Groups of 24** | 1,892 | 1,089 |
| Groups of 24; the parser prefetches only a value's header | 1,873 | 1,138 |

That is a tenth of the execution, or **3% of the user time**. A second run found nothing more, with 4,129 samples in those three stages: 4,241 with groups of 48 that include the members of sorted sets,
4,004 without the parser's prefetch of members, and 4,166 without its prefetch of reply buffers.

## Smaller changes

| Change | Share of the user time, before; after | Verdict |
| --- | --- | --- |
| A keyless read-only transaction takes no lock. That of a [member's load](member-prefetch.md) claimed its slot, so nearly every request had to search the lock table twice. | Locks and their hash lookups: 1.3%; 0 | Kept |
| A full block cache on the heap reuses its victim's memory | With the previous row, `malloc`, `free` and eviction: 2.2%; 1.2% | Kept |
| A block that was read is prefetched as a whole before its checksum | Loading and checking blocks: 3.7%; 3.1%, with the previous row | Kept |
| Free read buffers are in an array, not in a list through their own memory | Allocating and freeing, with the read's destructor: 1.9%; 1.9% | Reverted |
| The applier and the flush prefetch the log ahead of the decoder | Decoding: 1.4%; 1.2% on the primary, and 4.3%; 3.7% on a replica | Kept |
| A compaction prefetches the indexes of the next four sections, not of its whole read buffer, and keeps its lookups on the stack | On a replica, decoding indexes: 3.6%; 1.5%. `malloc`: 2.7%; 0.9% | Kept |
| Staged prefetches from a cold entry to its file, through four objects | 327 samples; 244, and 94 in the prefetch | Rejected |
| `memcpy` and a prefetch of the destination when a segment is written. In libstdc++ 12, `std::ranges::copy` from constant characters is a loop. | On a replica, that loop and `memmove`: 11.3%; 11.3% | Rejected: both wait for memory |

## Result

All kept changes, with the heap on huge pages, against `d3ac0156`. Both clusters ran at the same time on the busy VM, four times for 20 s, and swapped their data directories in between.

| Primary, per request | Before | After |
| --- | --- | --- |
| User µs, by samples | 9.05, 9.07, 9.24, 8.51 | 7.71, 7.51, 7.61, 7.43 |
| All µs | 17.95, 17.25, 17.52, 17.70 | 17.11, 15.51, 16.44, 16.80 |
| Disk reads | 0.265, 0.267, 0.242, 0.237 | 0.248, 0.240, 0.248, 0.247 |
| Cache, MB | 14, 19, 18, 16 | 17, 17, 18, 20 |

**The user time fell by 16%, and the primary's whole cost by 6%.** The two replicas together took 6.2 to 7.0 µs before and 6.0 to 7.1 after, so no gain is shown there. That machine was too busy to compare
latencies.

On an idle 32-core VM, the same changes alternated three times with `d3ac0156`, in syncs of 1,300 MB at 45,000 requests/s:

| | Before | After |
| --- | --- | --- |
| Writes/s per core | 17,466; 16,662; 16,244 | 17,896; 18,306; 17,636 |
| Primary, µs per request | 20.2; 21.0; 21.9 | 19.2; 19.2; 19.2 |
| Its user time | 10.0; 10.4; 10.8 | 9.2; 8.9; 9.0 |

That is 7% more writes per core and 13% less user time. But a build with an unchanged primary took 19.1 to 22.4 µs in the same series, and on top of the pinned loop no gain was resolved; see
[release-0.6-measurements.md](release-0.6-measurements.md#each-changes-own-gain).

## Cold reads: no gain

**The number of reads is unchanged.** In the earlier replays, each further change of the [value cache's policy](value-cache.md) gained at most 0.3 points of misses, and most of the
[leaderboard's misses](score-cache.md) are first accesses. So only memory helps, at about 0.026 reads per doubling of the value cache. What we considered:

| Source | MB of 325 | Why not |
| --- | --- | --- |
| Unmapping the code's pages after the start | 4 to 6 (measured) | About 0.005 reads. The kernel maps most of them again, because it does so in large pieces. |
| Finer capacity classes of the key tables | None (reasoned) | They save 3 MB, and each further class has a partly used huge page |
| A load factor of 15/16 | 11 | Longer probes in the lookup that is already the second function of all three copies' profiles. Not tried. |
| Smaller chunks in a small value cache | 2 (reasoned) | 0.004 reads |

## What stands in the way

- **The floor of 3.6 µs is missed.** After these changes the largest function, `memmove`, has 5% of the user time, and the key table's search 4%. Execution takes 31%, parsing and prefetching 10%,
  cold values 12%, cold members 8%, applying 5%, and flushes, merges and compactions 8%. Nearly every top line is a first access to a cache line. Each further prefetch that we tried cost as much as it saved.
- **Pipelined SET** was only profiled. The kernel takes 44% of the primary, and sending alone 30%. Execution takes 19%, applying 14% and parsing 7%, and all copies of values in user space 6%. Matching Valkey
  without persistence needs 36% less in all, which is two thirds of the user time.
- **COPY of a large list** was not changed. Only [shared files](lists.md) would close that gap, and they need a new format.
