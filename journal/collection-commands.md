# The slowest commands on large collections

## Problem

On 100,000 members, five commands took 2.5 to 3.4 times Valkey's CPU time.

## Changes

CPU microseconds per command from `bench/throughput commands` on an idle 32-core VM, pinkv / Valkey. "Before" is from another VM. Identical builds differ
by up to 40% there, so "after" shows two clusters.

| Command | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| ZRANGEBYSCORE | It ranked its bound, and then searched for the key with that rank | The scan starts at the bound. So does a cursor scan | 12 / 3.8 | 3.4, 5.2 / 3.8 |
| SRANDMEMBER | An offset query takes about 17 rank estimates | Hashes are uniform, so two or three interpolation steps end within 32 fields. Bisection remains for skewed hashes and uncached blocks | 6.8 / 2.7 | 3.8, 5.3 / 3.4 |
| SINTERCARD | One lookup per name, although both sets are in hash order | A merge join per batch, if it scans at most six members per name | 26,100 / 8,600 | 13,200, 18,700 / 8,900 |
| SUNIONSTORE | The same lookups in the destination | The same join | 84,700 / 24,900 | 73,700, 87,300 / 19,700 |
| COPY | | [Batched memtable updates](range-cache-misses.md) | 88,600 / 29,300 | 87,600, 89,800 / 25,300 |

A random hash instead of a random rank would make SRANDMEMBER one seek, but favours members that follow large gaps (reasoned).

## What did not work: commands that store

We expected the join and the batching to halve SUNIONSTORE and COPY. Neither changed measurably. In COPY's profile, memtable updates take 38%, the kernel 22%
(log writes, two replication streams, zeroing new pages) and the flush 11%. Valkey replicates the command; pinkv logs every member and later writes it to a run.

The memtable's hash table then added a cache miss per member, 13% of both profiles, which these loops now prefetch. Leaves that ascending insertions
fill are no longer split in half, which takes a third less memory per copied set member (reasoned). With both, three alternating runs on a loaded
machine gave these CPU milliseconds against 0.1.0: SINTERCARD 15, 10, 14 against 30, 27, 28; SUNIONSTORE 139, 116, 113 against 130, 121, 106; COPY 142, 162, 121
against 167, 158, 149.

Two more attempts gained nothing. CPU milliseconds in three sets of clusters on an 8-core VM, each the median of three alternating runs:

| Variant | COPY | SUNIONSTORE |
| --- | --- | --- |
| **Unchanged** | 128, 127, 148 | 91, 95, 102 |
| Batches of 64 KiB instead of 32 | 149, 127, 144 | 87, 96, 132 |
| COPY reads in hash order instead of score order | 162, 144, 153 | |
| Valkey | 39, 42, 40 | 28, 28, 35 |

Zeroing new pages had been 27% of COPY's profile; these runs include the [huge-page reserve](huge-page-reserve.md). APPEND of one byte took 3.0 to 4.2 µs against Valkey's 1.5 to 1.8. It logs
its whole last page, and no function exceeds 8% of its profile. A record for part of a page would change the log format, and was not built.

| Remaining option (reasoned, not built) | Cost |
| --- | --- |
| Write runs directly, and ship them as an import | Imports replace whole slots; one collection needs a new record type and transfer |
| COPY shares the source's blocks | A block's checksum and filter hashes include the collection id, and merges would need reference counts |

## Untuned inputs

We timed 54 more forms on 100, 5,000 and 100,000 members. CPU microseconds, pinkv / Valkey, at the size with the worst ratio; the median of three alternating runs on an 8-core VM.

| Command | Before | Change | After |
| --- | --- | --- | --- |
| SINTERCARD with LIMIT 10 | 56 / 3.5 | The first window has 16 members instead of 128 | 7.2 / 2.5 |
| ZRANDMEMBER of 10 | 84 / 17 | Samples the hash order, in which a seek interpolates | 32 / 16 |
| HSCAN with MATCH, COUNT 1000 | 439 / 139 | A short match takes no coroutine and no yield | 296 / 118 |

The first and the last are still above 2×, and so are COPY and ZRANGESTORE of large collections (4 to 5×); COPY of a long string, which Valkey shares and pinkv logs (70× at 300 KB); DUMP (up to 3.8×, with a bytewise CRC);
APPEND (3×); SINTER of 5,000 members (3.3×); samples from 5,000 members or with repetition (2 to 3.4×); and ZADD or HSET of 50 members, ZPOPMIN and SPOP (2.1 to 2.4×).

## Strings, hashes and key scans

We timed 110 forms on strings of 64 bytes to 1 MiB and hashes of 16 to 100,000 fields. These are CPU
microseconds of the primary, pinkv / Valkey without persistence, as medians of three samples on a busy
machine. The ratios vary by up to two times between runs.

| Command | Before | Change or cause | After |
| --- | --- | --- | --- |
| DUMP of 1 MiB; RESTORE | 3,540 / 1,230; 5,250 / 1,670 | The CRC takes 16 bytes per step instead of one | 1,370 / 1,460; 2,810 / 2,050 |
| DUMP of 100 fields | 15 / 4.3 | The same | 7.8 / 5.2 |
| COPY of 64 KiB; 1 MiB | 113 / 3.8; 2,540 / 30 | Valkey replicates the command. pinkv logs the value, so it costs what SET costs. | |
| DBSIZE; SCAN with COUNT 10; RANDOMKEY | 36 / 0.4; 37 / 1.1; 178 / 2.3 | Each confirms the primary's role in a round trip of its own, as an unpipelined GET does. RANDOMKEY also visited every slot and read up to 32 names, and returned only the first 16 keys of a slot. It now bisects the slots, and reads four names from a random position. | Not timed |
| HRANDFIELD of 10 from 1,000 fields | 78 / 12 | Not examined | |
| HSET in an inline hash of 4 KB | 7.4 / 1.2 | The whole hash is logged | |
| COPY and RESTORE of large hashes | 3 to 8 times | Every field is logged | |
| APPEND of 10 bytes | 4.4 / 1.3 | Two lookups, and the whole last page is logged | |
| GET of 1 MiB | 620 / 150; 510 / 340 | The value is copied to the reply, and from there to the socket's queue | |

SCAN with COUNT 1000 takes 190 / 101. The other forms are within about twice Valkey's time. A COPY that
logs only a reference, and an APPEND that logs only its bytes, would each need a new record type and a
read at apply time on every replica. They were not built.
