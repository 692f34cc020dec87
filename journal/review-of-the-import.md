# Review of the import

A reader who wrote none of it tested `pinkv import` and the following slots on real processes, against
Valkey 9.1 and Redis 8.8. Comparisons covered every key, member and deadline. The machine was busy.

## What broke

| Finding | Outcome |
| --- | --- |
| Of two separate primaries in the URL, one was imported, and the finish succeeded | [Bug 384](bug-384-import-takes-one-of-two-primaries.md) |
| A repeated finish succeeded without the source's later writes | [Bug 385](bug-385-repeated-finish-ignores-later-writes.md) |
| After `recover-shard`, an importer that wrote no more to the lost slots kept reporting `following`. `import finish` then waited until the test ended, with the writers stopped, because the source's pings counted as progress. | The importer polls the recovery epochs and takes new snapshots. The finish ignores the offset of another layout. |
| An interrupted abort showed as `copying` | The state `aborting` |
| The documented permissions lacked PING | Documented |
| FAILOVER without `TO` can choose the importer. The source then replicates from port 0, and takes no writes. | [Bug 512](bug-512-failover-chooses-importer.md) |

## What held

- `tests/cluster/test_cutover.py` has scripts, queues and crashes on both sides, and `bench/import` has the
  leaderboard of 10 million members. One run combined them: that test, with such a leaderboard under
  ZINCRBY, default segment sizes and longer timeouts. It passed in 302 s after 281,000 writes.
- About 290 random faults under 800,000 writes, in three runs on clusters of three shards, one after the fixes:
  restarts of two importers, failovers and takeovers of the source, cut links, FLUSHALL, and migrations
  and crashes in pinkv. One run had compression and checksums off.
- 3,190 keys whose deadlines passed while their renewals waited for a stopped importer. They went
  through two migrations, a failover, a wiped node and a restart of all nodes, and none expired.
- Writes, scripts, blocks, blocking pops and flushes got `READONLY`. PUBLISH works, and changes no key.
- 34 hash commands on live fields, and on expired fields that the source had not removed.
- 62 rare command sequences, among them the largest deadlines, RESTORE, and the additions of Redis 8.
  Each was applied equally, or stopped the importer with an error that names the command.
- A finish and an abort that were killed after one of 12 shards; a spool file that hit its size limit in
  the snapshot and in the stream; bad URLs and users; atomic slot migrations of Redis 8.8.

## Small differences that remain

- Valkey's COPY leaves out expired fields that it has not removed. That was not small:
  [bug 511](bug-511-import-differs-silently.md).
- A pending entry that XNACK has released gets a consumer with an empty name.
- One ZPOPMIN of over 131,072 members stops the importer, which then takes a snapshot.
- Six values of 64 MiB took the importer to 1.2 GiB, and the finish, which reads sampled members whole,
  to 6.8 s.

## Not examined

Redis 6 and 7 beyond the existing tests, Sentinel, an import into a secured cluster, and a salvage or a
rebuilt etcd during an import.
