# Importing from a live Redis

**The problem.** `tools/copy-keys` needed the writes stopped, and copied 15,000 keys/s: 90 minutes for 80
million keys. The targets were a write pause of 5 s, and 500,000 small keys/s per importer. This entry
covers the tool. The server's side is a separate decision.

All figures here are from a 32-core machine with a load average of 45 to 180 from other work, so they
compare designs and do not state a capacity.

## The snapshot becomes commands

| Option | Why, or why not |
| --- | --- |
| Files for the restore path, as first planned | The importer would need the store's writers, a sort by slot and a second way through migrations. Not built. |
| RESTORE for small values, pieces for large ones | Two paths. The size of a value is known only after decoding it, and the server checks a CRC and decodes twice. |
| **Plain commands for everything** | One path, which `--scan` shares. |

Streams are the exception, because no command sets a consumer's times or a pending entry whose entry
is gone ([bug 375](bug-375-copy-keys-dropped-pending-entries.md)). The groups' bytes go verbatim into
the RESTORE of a stream without entries, and XADD follows. That needs no placeholders, and limits the
groups' state to 64 MiB.

## Bounded memory, with RESTORE's decoders

Those decoders read a `string_view`. A pull parser over a socket would have been a second decoder. The
snapshot must be spooled anyway, or the source's output buffer overflows during the load, so the
reader maps the spool file and drops its pages every 16 MiB. The decoders needed two changes: stop at
the end of a value, and iterate over a stream's node.

## Rate

5 million keys with values of 64 bytes, from the importer's start to `following`, into four shards on
three nodes:

| Version | Source | Keys/s | Importer | Nodes |
| --- | --- | --- | --- | --- |
| Receive, check, load in turn | Three shards | 519,000 | 0.85 µs/key | 5.4 µs/key |
| The same | One server | 170,000 to 214,000 | 2.5 to 2.8 | 8.9 to 9.6 |
| All three at once, sorted by slot | One server | 326,000 to 442,000 | 1.4 to 1.6 | 6.3 to 7.4 |
| The same, beside a second benchmark | Three shards | 352,000 | 0.96 | 6.0 |
| `--scan`, without and with the sort | One server | 70,000 and 53,000 | 4.6 and 2.2 | 19.3 and 8.3 |
| Final, with cheaper positions on the server, at a load average near 45 | One server; three shards | 520,000; 660,000 | 1.44; 0.94 | 6.6; 5.7 |

I had guessed that the order of keys would not matter, because the writer batches per slot. A cluster
saves slot by slot, but a single server in hash order, so each slot got its own transaction and
position for every few keys. `SlotSorter` collects 32 MiB and sends each slot's commands together. The
two changes were not measured apart. By the progress lines, the transfer alone had taken 8 of 29 s.

Reading a growing file needs no second parser either. The checker retries an item that the input
cuts off, once that item's share of the input has doubled, so the work stays linear. The loader reads
only what the checker has passed, and never sees a cut. The price is that the slots are cleared before
the check has ended.

One huge sorted set is the slow case, because a slot's commands run one after another: 4 million
members alone took 16 s, and 10 million took about 200 s beside a load and a node's crash.

`bench/import --scenarios cutover --rate 10000 --keys 2000000`, with that leaderboard, followed after 126 s.
The write pause was 1.13 s on the way in and 2.80 s on the way out, and both sides had every key. At 30,000
requests/s it followed after 201 and 338 s, and paused 1.09 and 1.08 s on the way in. One of those runs
reached the way out, where `export --finish` refused: the benchmark had not waited for its lag of 83 s to fall.

## Exactly once

Each slot stores the offset of its last command, and one slot per source shard stores the offset
below which all are complete. Three things were not obvious:

- **A promoted replica accepts PSYNC from the low offset although it lacks what some slot has applied.**
  The importer compares the highest offset of any slot with the server's `second_repl_offset`, and
  commits a new history's id before any of its commands.
- **Redis has no limit on a transaction, and pinkv has.** A long command or block is split. Part `n` of a
  command gets the offset of the command's byte `n`, so one number still orders everything.
- **A command that pinkv refuses stays in the stream.** Resuming would fail on it for ever, so such a failure
  discards the position, and the next importer takes a snapshot.

A resharding stops the importers. Following it would need an order between two streams, for the DEL on
one shard and the RESTORE on the other. A restart copies only the shards whose slots have changed.

## Finishing

| Question | Rejected | Chosen |
| --- | --- | --- |
| Have the writers stopped? | The offset: pings and expiry move it | `INFO commandstats` over at least 1 s, as in [bug 316](bug-316-copy-keys-reports-wrong-target.md) |
| Are the counts equal? | Equality: the source keeps expiring keys | pinkv's count lies between two of the source's |
| Can an importer clear its slots just before they open? | Only fencing the importers: a restarted one attaches again | Also a seal in each shard's position, which forbids a new snapshot |

## What `copy-keys` taught

| Bug | Now |
| --- | --- |
| [44](bug-044-copy-keys-field-ttls.md), field TTLs | `--scan` reads them with each page |
| [143](bug-143-copy-keys-erases-its-source.md), the source as the target; [316](bug-316-copy-keys-reports-wrong-target.md), stale keys | The target must be empty, and each new snapshot or scan clears its slots |
| [144](bug-144-copy-keys-skips-other-databases.md), [175](bug-175-copy-keys-misses-database-of-other-primary.md), other databases | Checked on every primary, in the snapshot and in the stream |
| [146](bug-146-copy-keys-leaves-a-fragment.md), [176](bug-176-copy-keys-fails-in-failover.md), [237](bug-237-copy-keys-fails-after-repeated-rename.md), temporary keys | None are needed: the writes are exactly once, and the cluster stays closed until the end |

## What the real servers showed

- A primary is the wrong oracle for generated stream commands. Redis and Valkey do not replicate a
  consumer that XCLAIM creates and gives nothing. The test compares with a real replica.
- Redis 8.8 lowers an ENTRIESREAD above the stream's added entries. Valkey and pinkv keep it.
- Equal HyperLogLogs have different bytes, so `finish` compares their counts.
- Redis 6 replicates TTLs. The importer samples the source's offset every 100 ms, and dates a command by
  the first sample that includes it, so a long load does not extend sessions.
- `redis-cli --cluster import` drops a key whose name has a zero byte.
