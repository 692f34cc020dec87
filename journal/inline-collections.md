# Inline collections: threshold and encoding

## Problem

A cart is a hash of a few dozen fields that is read whole; a leaderboard has millions of members. One value per key gives
the cart a single disk read, but every write logs and replicates the whole value. The range index logs only the changed
member, but a cold HGETALL reads a block in every run. Each command has to work on both.

## Threshold

`command_benchmark`: nanoseconds from request bytes to reply bytes on one cached key, with the write rolled back. The
member is in the middle of the collection. Each cell is the range of three runs on a 32-core VM with a load average
above 100, so only large differences mean anything. At 129 members the collection is in the range index, in one cached run,
which is that index's best case.

| Members | 8 | 32 | 128 | 129 |
| --- | --- | --- | --- | --- |
| Inline hash size in bytes | 242 | 962 | 3,842 | |
| HSET | 263-567 | 326-671 | 605-1,152 | 800-1,433 |
| HGETALL | 293-635 | 615-1,524 | 2,240-4,952 | 6,654-9,513 |
| ZINCRBY | 532-723 | 656-913 | 1,305-1,808 | 1,132-1,477 |
| ZREVRANK | 312-454 | 375-641 | 896-1,380 | 468-844 |
| ZREVRANGE 0 99 WITHSCORES | 581-945 | 1,109-2,303 | 2,956-6,147 | 4,527-8,924 |

For comparison, GET takes 85-189 ns, SET 121-211 ns and INCR 188-392 ns.

The linear search costs as much as the range index near 128 members, so that is the member threshold. The byte threshold,
4 KiB, is reasoned: a cold read stays within two disk blocks, and a session hash with a few serialized attributes stays
inline. The price is bandwidth: at 4 KiB per write and two replicas, a 150 MB/s link carries 18,000 writes a second.
Delta records would remove that cost and have not been tried.

A collection does not move back when it shrinks. One that oscillates around the threshold would be rewritten each time, and
scan cursors rely on it.

## Encoding

| Option | Verdict |
| --- | --- |
| Decode into a map, edit, encode | Reasoned: an allocation per member on every command. |
| Offset table with binary search | Reasoned: two more bytes per member in every logged copy, and no insertion order, which applications see in Valkey's small hashes. It could save only the growth along the rows above. |
| **Length-prefixed members, edited in place** | One copy on open, two `memmove` calls per update. |

The edit buffer is a 4 KiB array inside the handler's pooled coroutine frame. Copying on open, even for reads, means that no
view into the store's cache has to survive a suspension. `ReadyOrTask` lets `Collection` return an inline result without a
coroutine frame, so HSET on a cached cart uses one frame.

A `malloc` counter around the benchmark shows no allocation per request for strings, inline collections, or ZREVRANK,
ZREVRANGE and HGETALL in the range index. A rolled-back write to the range index makes three or four.

One `Collection` class serves all three types. Separate field-map and sorted-set classes were planned, but they would differ
in a few branches, and COPY, DUMP, scans, sampling and set algebra would each need both.

## What the profile showed

- `std::ranges::copy` from a `string_view` did not become a `memmove` call with libstdc++ 12, and `WriteBulkString` was 55% of
  HGETALL. It now uses `string_view::copy`.
- `ReadVarint` was not inlined, and was 24% of ZINCRBY on 128 members. One-byte lengths now have an inlined path.

In three alternating pairs, HGETALL of 128 fields went from 3,091, 6,513 and 6,812 ns to 2,240, 3,654 and 4,952 ns with both
changes. ZREVRANK, which only the second affects, went from 993, 1,821 and 1,885 ns to 896, 1,025 and 1,380 ns.
