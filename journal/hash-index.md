# The hash index and the value cache

## Problem

The budget is 40 bytes of RAM per key, for anything from 68 slots of 5 million keys to 16,384 slots
of a few. Growth must not pause commits, and a SCAN cursor must be valid on every copy.

An entry has 28 bytes: a 96-bit digest, a 46-bit location, a size rounded to 10 bits, a 42-bit expiry
and a 27-bit cache position. Collection ids, and expiries after the year 2109, go to a side map. The load
factor must therefore never fall much below 0.75.

## Tables (reasoned)

| Option | Result |
| --- | --- |
| Abseil's table | Doubles: 33 to 66 bytes per key, and one rehash moves 5 million entries. No stable order |
| Extendible hashing with fixed pages | Uniform digests split all pages at once, so the load factor still drops to 0.45 |
| Chaining | A pointer per key and a second, dependent cache miss |
| Sorted arrays of about 768 keys, each grown by at most 12.5% | Load factor 0.78 to 0.875 while growing, and at least 0.67 after deletions (42 bytes per key). Digest order is the scan order. Chosen |

Small growth steps cost about 12 copies of each entry, so inserting is slower than overwriting. The
arrays come from a pool that packs equal sizes into huge pages.

The value cache has no table of its own, because that would add a cache miss to every write. It is a queue of
chunks, filled by every write and every cold read, and the entry holds the position. Flushes and
compactions do not affect it. A hit near the end of the queue moves the item to the front.

## Measurements

`key_index_benchmark`: 4.2 million keys, 256-byte values, CPU nanoseconds of the loop's thread per
record, including system calls. The machine, a 32-core AMD EPYC VM, had a load average of 44 to 173, so
its CPU caches were shared with compilers. Ranges cover three runs with 68 slots and two with 16,384.

| | 68 slots | 16,384 slots |
| --- | --- | --- |
| Bytes per key, as the index counts them (without allocator overhead) | 35.0 | 38.7 |
| Find, prefetched | 112-175 | 211-283 |
| Log append and durable write | 259-399 | 182-419 |
| Apply: new key | 999-1,048 | 1,160-1,347 |
| Apply: uniform overwrite | 521-544 | 518-805 |
| Apply: Zipf overwrite | 559-592 | 618-799 |
| Flush, per logged record: new keys | 584-689 | 628-800 |
| Flush: uniform overwrites | 495-592 | 474-540 |
| Flush: Zipf overwrites | 240-346 | 172-265 |
| Load at restart | 502-522 | 590-730 |

We expected one overlapped cache miss per apply, about 100 ns with the copy into the cache. The first
profile showed that guess to be wrong in two ways:

- Clearing the superseded record's bit was a second miss. Batching the erasures, together with moving a
  table's lookup fields into one cache line, took uniform overwrites from 628-680 ns to 521-544 ns
  and Zipf from 606-645 to 559-592 (68 slots, alternating runs; the two changes were not measured apart).
  Inserts (805-1,012 before) and finds (92-158 before) did not gain, and may have lost.
- `Prefetch` itself took 22% of all samples. It follows three dependent pointers (slot, table,
  partition) before it knows the entry's address, and about half of its time is spent on those. Still
  open: a batch interface could prefetch each level for all keys before the next level.

Checksums took 5%; XXH3 is compiled for SSE2 only.
