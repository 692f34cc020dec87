# SCAN reads ahead in disk order

## Problem

The index holds digests, and names are only on disk. SCAN visits keys in digest order, which makes its cursor valid on every
copy, and it read each record by itself, 8 at a time: 22,000 keys/s, or five hours for 400 million keys. Each read also
stored its value in the cache. The goal was ten times that rate, with no change of format or cursor.

## Roofline (computed)

A full shard has 68 slots of 5 to 6 million keys, and 375 bytes per record: 2 GB per slot, in hundreds of segments.

| Limit | Keys/s |
| --- | --- |
| One read per key, 3,000 IOPS | 3,000, with nothing left for requests |
| Each record once, 150 MiB/s | 420,000; less by the share of garbage and of the disk's other work |
| Each record once, 1 GB/s | 2,700,000 |
| Round trips of 0.2 ms, including the read barrier, at COUNT 10, 100 and 1000 | 50,000, 500,000 and 5,000,000 |

So one connection with COUNT 10 cannot reach 220,000 keys/s with any storage layout, unless a page is much larger than COUNT.

## Options

| Option | Result |
| --- | --- |
| More concurrent reads | Cannot exceed the IOPS limit, and delays requests. Not built |
| Sort and merge the reads of one page | 1,000 keys of a 2 GB slot are 2 MB apart. Not built |
| A cursor that is a file position | Sequential and needs no memory, but it is invalid on another copy and after a compaction. Restarting the slot then may never finish. Not built |
| Names in the index blocks or in RAM | A new format, or 25 more bytes per key at all times. Not built |
| Keep the cursor, and read the names of a large window of upcoming keys in disk order | Chosen |

## Design

`KeyNameWindow` walks the index over a range of cursors, groups the records by 128 KiB extent, and reads the extents in file
order as maintenance work of the background scheduler. It keeps only names, in about 32 bytes plus the name per key.
`KeyNameCache` recognizes a running scan by its cursor, so a client may change connections. It reads one window while the scan
consumes the previous one.

The cache is only a hint. The index still selects the keys and decides their expiry, and a name counts only if it hashes to
the digest. Whatever is missing is read as before, so damage is reported and repaired by the old path. That read no longer
stores the value in the cache, and finding a name there no longer counts as a use.

| Rule | Reason |
| --- | --- |
| Start after 256 disk reads, and hold at most 16 keys per key scanned | RANDOMKEY or one page must not read a 2 GB slot |
| End a window before a slot that does not fit | Each window with a part of a slot reads all of the slot |
| At most 1/32 of the node's memory per copy, charged as client memory, and only while half of that is free | A window of 5 million keys takes about 300 MB, and two fit from 20 GB of memory. The caches shrink by that much meanwhile |
| A step waits 20 ms for its window, then returns one key | A window can take 15 s. COUNT 1000 has 32 steps, so it waits at most about 0.7 s |
| Free everything at the end of the scan, or after 10 s without a page | Clients abandon scans |

## Simulated disk

3,000 IOPS and 150 MiB/s without burst credit, in virtual time. Three slots of 2 million keys with 350-byte values (2.3 GB), a
limit of 1 GiB, pages of 32 keys, and 1,000 uniformly distributed requests/s of which a third are writes. The rates include the
growth of the first windows, which reads the first slot about twice. One run each, with a temporary driver of `StoreFixture`.

| Version | Keys/s | Read p99, ms | Write p99, ms |
| --- | --- | --- | --- |
| No scan | | 1.0 | 1.3 |
| One read per key | 2,100 | 5.4 | 8.6 |
| First attempt: 256 KiB extents, 2 at a time (8 if sparse), a full page after each 50 ms wait | 114,000 | 8.3 | 14.1 |
| 1 at a time (2 if sparse), one key after each 20 ms wait, one window at a time while they grow | 142,000 | 3.1 | 5.0 |
| The same with 128 KiB extents. Chosen | 136,000 | 2.9 | 4.0 |

The wrong guess was that the scheduler alone would protect requests. It tolerates half the commit latency plus 0.5 ms in the
mean, and does not pace at all without writes, so the size and the number of outstanding reads decide the p99. Without writes
the read p99 was 5.1 ms before, 3.3 ms with 256 KiB extents and 2.1 ms with 128 KiB. The three changes of the fourth row were
not measured separately.

## Real processes

`bench/scan`: three nodes of 160 MiB, 1.8 million keys of 375 bytes in 68 slots, 5,000 requests/s. **These timings are only
indicative:** CI ran on the same 32 cores, at a load average of 50 to 100, and the versions did not alternate.

| Version | Keys/s at COUNT 1000 | 100 | 10 | Read p99 without a scan, ms | At COUNT 1000 |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 26,000 | 20,000 | 6,900 | 5.3 | 11.8 |
| First attempt | 216,000 | 106,000 | 17,000 | 5.0 | 10.4 |
| 256 KiB extents | 199,000 | 79,000 | 15,000 | 61 | 36 |
| Chosen | 182,000 | 71,000 | 15,000 | 5.7 | 9.5 |
| Chosen, second run | 276,000 | 99,000 | 12,000 | 45 | 3.6 |

## What remains

- A scan still raises the p99 on a capped disk, although less than before.
- Small pages are limited by round trips.
- Records that are still in the log (up to one checkpoint interval of writes) and records above 64 KiB take one unpaced read
  each, as do all records of CLUSTER GETKEYSINSLOT, of a ninth concurrent scan, and on a node with less than 16 MiB of memory.
- A slot that is n times larger than a window is read n times. A shard with a single slot gains little.

## On an idle machine

Three alternating runs against 0.2.0 confirm 10× at COUNT 1000, and show its cost: the write p99 during the scan is 5 to 7 ms instead of 2 to 3. [Performance](earlier-measurements.md#saturation-scans-and-unions) has the figures.

## Small pages, and the p99

A page costs a round trip and a read barrier, so COUNT 10 gave 16,000 keys/s whatever the storage did. COUNT is a hint, so a scan that is being read ahead now gets full pages. A short scan, or one of cached
keys, is unchanged. Names that are in memory no longer take two coroutines and a pattern match a third.

Three alternating runs on an 8-core VM whose host was busy, in thousands of keys per second. "After" has pages of at least 512 keys, and also the staged request pipeline.

| COUNT | Before | After |
| --- | --- | --- |
| 1000 | 196, 46, 281 | 177, 254, 242 |
| 100 | 52, 108, 118 | 43, 133, 123 |
| 10 | 22, 20, 23 | 19, 117, 105 |

We suspected the abandoned scans of the benchmark's earlier phases, which hold their windows for 10 s. But COUNT 10 alone gave 133, 105 and 131, against 15, 14 and 16. The rate follows the page size, so such a scan
now gets 1,024 keys per page, as COUNT 1000 nearly does. That last step was not timed.

We blamed the write p99 on long steps of the loop. That was wrong: the pattern match already yielded every 43 keys, and a scan of a *replica*, in another process, raises the primary's p99 about as much.

| Scanned copy | Thousand keys/s | Write p99, ms |
| --- | --- | --- |
| None | | 3.6, 4.6, 15.2, 5.0 |
| The primary | 237, 202, 189 | 6.4, 7.4, 9.2 |
| A replica | 491, 259, 440 | 5.9, 10.9, 5.6 |

So the cause is probably the 100 to 200 MB/s that a scan reads from the disk that all copies share here. Only reading less would help, which needs the names apart from the values in a segment.

## A version of the shard's slots in the cursor

A scan silently missed a slot that arrived behind its cursor, or left for a shard that had been
scanned before (part of bug 317). The next page now fails.

The old cursor had 46 bits: 14 of the slot and 32 of the key's digest. Only 53 are safe: node-redis 4
converts a cursor to a double, and Spring Data Redis, Redisson and phpredis have had bugs above 2^63.

| Option | Verdict |
| --- | --- |
| `Store::ownership_version()` | It counts from the opening of one copy, so a cursor would fail at every restart and failover |
| A logged counter, modulo 127 | Exact for only 126 changes |
| A hash in the 7 free bits | Misses one change in 127 |
| A hash in 15 bits, and pages that end at multiples of 256 | Built first. Misses one change in 32,512. A page grows by one key for every 16 million keys of its last slot. |
| **A logged counter in those 15 bits** | Chosen. Exact for up to 32,511 changes during one scan. |
| Starting the shard again instead of failing | Finds arrivals, but not a slot that left |

The hash avoided a stored field, but its miss is a silent wrong answer, and a search finds a slot range
with such a migration at once. No function of the slots and generations can count instead, because a slot
takes its generation along when it leaves. So `OwnershipLog::Append` logs the counter with each change of
the owned slots. Imports, finished handoffs and flushes leave it alone.

The counter starts at the hash. A copy may issue versioned cursors before its primary has seen format
level 5, and the hash still covers a change in between. The first counted change cannot collide with the
cursors from before it. Shards also start at different values, so a cursor that a client sends to the wrong
shard almost always fails; it used to skip keys.

Version 0.4 reads a new cursor as a slot beyond the last, and would end the scan early. So cursors get a
version only at format level 5, and values below 2^46 remain plain positions.

**Clients.** redis-py's `scan_iter` raises the error. GLIDE's cluster scan compares `cluster_my_epoch`
and repeats a shard by itself, but gives up on any error except a lost connection and `CLUSTERDOWN`. So it
gets that code, and `test_glide_scan_includes_slots_that_arrive_behind_its_cursor` passes unchanged. Others
must not get it: redis-py would drop all its connections and resend the same cursor.

**What remains.** A slot that moves from an unscanned shard to a finished one changes no running scan.
Only the client sees both, as on Redis; [bug 516](bug-516-scan-loop-misses-moved-slots.md) has the proof.

**Test.** `test_scan_fails_if_a_slot_migrates_between_its_pages`, `ScanCursorTest`, and
`ScanCursorScenario.ScanFailsAfterAMigrationWhoseSlotsHaveTheSameHash`.
