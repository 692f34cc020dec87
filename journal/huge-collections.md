# Commands with huge results

## Problem

A transaction was one batch, held in memory until it committed. COPY, the STORE forms and ZREMRANGEBY* failed past 192 MiB
of records. Below that limit, a rollback or a checkpoint undid millions of staged records in one step.

## Options (reasoned)

| Option | Result |
| --- | --- |
| Transactions that span batches | Replicas, checkpoints and migration tails would all have to hold back uncommitted parts |
| Log the command | Every copy must compute the same result, and blocks its apply loop meanwhile |
| Build a new collection, listed in the shard's metadata until it is linked | New state in checkpoints, exports and imports, and cleanup for each way to fail |
| **Build a new collection behind an anchor key** | No new record type, and no cleanup code |

The anchor is an ordinary key that refers to the collection and has always expired. Checkpoints, syncs, migrations and
merges already preserve what a key refers to, and scans already hide expired keys. Active expiry skips locked keys, so the
anchor lives as long as the transaction's lock: after a rollback, a crash or a failover, whichever copy is primary deletes
it. Only the key count needed a change.

A union first accumulated in the destination itself; it is now computed in [windows](set-algebra.md) of the hash order, which
move through the files sequentially. One 32 KiB batch was in flight at a time ([now several](set-algebra.md#several-batches-in-flight)), and the command pauses before the
range index is overloaded, because an overload would pause every writer.

In-place changes are limited to 131,072 members per transaction, which bounds the staged memory and the undo step. A
checkpoint waits up to 2 s for a moment with few staged records. A larger range removal copies the survivors. That is a
cliff: removing 120,000 of 10M members costs as much as COPY. Range tombstones would avoid it, but ranks are sums of
per-entry weights, which a tombstone does not have.

## Measurement

`bench/huge-collection`: 10M members, three nodes with `--memory 256MiB` and one thread each, one disk. A second client
increments another key of the same slot in a closed loop, so its maximum is the longest stall. One run, on a 32-core machine
whose load average was between 45 and 125. The epoch never changed, and the peak resident size was 224 MiB.

| Command | Seconds | Other key p99, ms | Maximum, ms |
| --- | --- | --- | --- |
| ZRANGE 0 -1 (140 MB) | 6.0 | 7.5 | 37 |
| COPY | 58 | 9.7 | 49 |
| ZREMRANGEBYRANK of 100,000 | 0.35 | 19 | 20 |
| ZREMRANGEBYRANK of 9M | 3.2 | 9.5 | 16 |
| ZUNIONSTORE of 0.9M and 10M | 75 | 20 | 212 |
| RENAME | 0.006 | 1.5 | 1.5 |
| DEL | 0.007 | 1.5 | 1.5 |

## The stalls, repeated

After [the memtable was made faster](range-cache-misses.md), COPY took 26 s on an idle 32-core VM, and the other key's maximum was 107 ms (p99 5.5 ms). That run
reached its timeout before ZUNIONSTORE ended.

A second run, on a machine with a load average near 80, added a client that sent PING every millisecond. During COPY more than 70 writes took over 30 ms, up to 235 ms,
but no PING did. So the event loop does not stall: writes wait for admission or for their commit. Other jobs shared that disk.

To separate the two, a temporary patch logged whenever the primary delayed admission for a flush, a merge or a checkpoint. One run per row, on otherwise idle VMs with 6 or 8 cores:

| Members; disk of all three copies | COPY, s | Other key: p99, maximum, ms | During ZUNIONSTORE | Admission delays |
| --- | --- | --- | --- | --- |
| 5M; no cap | 14 | 7.3, 18 | 7.7, 15 | 0 |
| 10M; no cap | 27 | 7.6, 41 | 6.7, 15 | 0 |
| 10M; 450 MiB/s, 9,000 IOPS | 27 | 9.3, 32 | 11, 34 | 0 |

We had suspected the range index's overload limit and the 50 ms admission poll. Neither was reached. In the last run a separate process also wrote 4 KiB synchronously every 5 ms.
Eight writes to the other key took over 30 ms. Six of them overlapped a write of that process of 25 to 29 ms, and the other two were consecutive, at about the time of the in-place ZREMRANGEBYRANK.

So in these runs, slow writes during COPY waited for the disk. The waits of 107 to 235 ms did not recur; that they had the same cause is an inference. Nothing was changed.

Writing sorted runs directly and shipping them as an import should be much faster; see [collection-commands.md](collection-commands.md).
