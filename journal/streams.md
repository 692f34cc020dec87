# Streams

## Problem

BullMQ and Socket.IO's streams adapter need streams. A stream may exceed memory, can be empty, and
as a queue it removes everything that it adds. Format level 5 already had the type, counted opaque
key spaces and range tombstones, so no storage format changed. The work was the layout, and one
class for a key space (`KeySpaceView`), which lists use too.

## Layout

[The format](../docs/formats/streams.md) has six key spaces. The alternatives were only reasoned.

| Decision | Alternative | Why not |
| --- | --- | --- |
| One range entry per stream entry | Nodes of 100 entries, as in Redis | Each XADD would log its whole node, and ranks would count nodes |
| Always in the range index | An inline form | Groups and pending entries would need a second implementation. The price is 360 bytes of index memory per small stream, measured with 300,000. |
| Metadata in its own key space | In the key's value | A key with a collection has no value. The entry also keeps an empty stream's collection alive. |
| No stored length or first ID | As in Redis | A trim would read and write the metadata. Now it is one tombstone. |
| IDs as two length-prefixed integers | 16 bytes | A generated ID takes 8 bytes, and fits in a string without an allocation |
| Numbers for groups and consumers | Their names in each key | A UUID per pending key, and all keys equal in the 16 bytes that the memtable compares first |
| An index of pending entries by consumer | A count per consumer, and a scan | It doubles the records of a delivery. But each worker reads its history at startup, which would scan the whole group. |

A group stores an upper bound of its pending IDs. A delivery above it needs no lookup, and that is
every delivery unless XGROUP SETID or XCLAIM FORCE has been used.

## Decisions

**A read returns a part instead of failing.** The first version refused XREADGROUP without COUNT on a
backlog of 200,000 entries, at the transaction's limit of 131,072 members. That consumer would have
failed for ever. COUNT is only a maximum, so the reads now stop at 32,768 deliveries or 64 MiB. Each
stream still gives one entry, because an empty history means that the consumer is done.

**A full node lets a queue drain.** Any write with a value counted as growth, so XREADGROUP and even
XDEL, which updates the metadata, were refused when the queue most needed them. They now count as
removals. A poll that finds nothing then skips its seen time, or it would use up that allowance.

**Waiting consumers do not wake each other.** Any write to a stream wakes all its waiters, and
XREADGROUP writes a seen time. A blocking read that finds nothing does so at most once a second.
The wakeups that remain cost one read per waiter and commit, and the order among consumers is not
defined.

**Times.** XADD and the deliveries use the shard's time, with its clock check, because an outdated
delivery time would let XAUTOCLAIM take a job at once. XPENDING and XINFO only display times. A replica
without expiring keys lacks the shard's time, and uses its own clock for them.

**`~` is approximate on purpose.** An exact trim costs one tombstone too, and would be allowed. But
applications and their tests expect that a small excess stays. Storing Valkey's node boundaries would
have needed its listpack sizes, so the unit follows from the size of the last entry.

## Wrong guesses

- `XREAD ... +` was written to return the last existing entry. Valkey 9.1 reads from just below the
  last *ID*, and returns nothing if that entry is deleted. It was the only difference in the random
  comparison, which has 30,000 stream commands and also matches `entries-read` and `lag`.
- Types 15, 19 and 21 seemed to be all RDB encodings. Redis 8.8 writes 27, so no stream of it would
  have been accepted. Its two additions were read from its payloads. Payloads went both ways between
  pinkv, Valkey 9.1 and Redis 8.8 with `sanitize-dump-payload`, at the sizes where a listpack's lengths
  grow.

Adding streams changed every simulator seed, and one then found that a restore ended if its first
query reached a node that had just started. That query is now repeated like the later ones.

## Measurements

All are CPU times of the primary on a 32-core VM with a load average of 40 to 90, where runs differ by
up to a factor of two. Valkey 9.1 has two replicas and no persistence.

`bench/throughput stream-queue` adds, reads, acknowledges and trims each item. With 3 million items,
pinkv took 9.2 to 11.1 µs per item, Valkey 5.2 to 8.6, and Valkey with `appendfsync always` 16.3 to
18.8. A third of pinkv's time stages the six member records of an item; no function has over 8%.

With `--queue-items 110000000`, each 11 million items took 10.1, 8.7, 9.4, 9.4, 7.3, 8.9, 8.2, 7.4, 8.4
and 8.9 µs per item. The cluster's files stayed between 1,335 and 1,431 MB, and a node's resident
memory below 180 MiB.

A queue that removes each item by XDEL, behind one entry that stays pending, leaves cancelled entries
that no tombstone covers. Over 3 million items it took 9.9 to 12.7 µs per item. A scan across the gap
rose from 6 µs to 40 to 48 µs after the first million, and stayed there, because the scanner seeks by
rank after 512 cancelled entries.

A node with 256 MiB of `memory` held a stream of 1 GB and a million pending entries in 183 MiB. XTRIM
of all entries took 3.8 ms, and XGROUP DESTROY 3.0 ms, including their commits.

`bench/throughput commands`, as ratios to Valkey in the last two runs. Small is 16 entries, and large
100,000 or a value of 64 KiB. Every entry is pending.

| Commands | Small | Large |
| --- | --- | --- |
| XADD with MAXLEN | 0.8, 1.0 | 1.0, 1.3 |
| XRANGE, XREVRANGE, XREAD | 0.4 to 0.6 | 0.3 to 0.8 |
| XREADGROUP of new entries; of the history | 0.6, 0.7; 0.8, 1.4 | 0.3, 0.5; 0.8, 1.0 |
| XACK, XCLAIM, XAUTOCLAIM | 0.5 to 1.5 | 0.4 to 0.9 |
| XLEN, XSETID, XINFO STREAM, XPENDING with a range, XADD and XTRIM | 0.8 to 1.6 | 0.9 to 1.9 |
| The summary of XPENDING, before and after its change | 2.9; 1.5 | 2.9; 1.6 |
| XINFO GROUPS | 1.0, **2.2** | 1.1, 1.9 |
| XINFO CONSUMERS | 1.9, 1.9 | 1.8, **2.4** |
| XGROUP CREATE and DESTROY | 1.8, 1.8 | **2.4, 2.6** |
| DEL, XADD and XDEL of a new stream | 1.8, **3.3** | 1.1, 1.4 |
| DUMP | **3.5, 3.5** | 1.3, 1.7 |
| COPY, one earlier run | **4.9** | 1.5 |

The counts of XINFO are rank queries, where Valkey reads a field. A stream's only group now skips
them, and the summary of XPENDING takes its last consumer's count from the total. DUMP and COPY of a
small stream visit six key spaces, where Valkey copies one listpack.

## Checks

The simulator's history check has a model of a stream with one group. Without the write of the group's
last ID, 7 of 30 seeds fail.
