# A standby cluster

A standby follows another cluster's archive, with any number of shards. The targets were a p99 lag
of 5 s and a promotion in 10 s.

## Records or commands

The first design replayed the source's log records, as a migration's target does. Reading the code
gave it a long list of conditions:

- Delete and expiry records have only a digest, so the standby needs the source's hash seed.
  `standby start` would have had to remove all shards, set the seed and create them again.
- Raw records bypass the overlay and the locks, so a primary's applier would have to wait for reads.
- The logged time would follow the lowest of the sources' times, with their floors.
- A handoff would have to carry positions, or else the standby could not migrate.

By then the change feed could turn the log into commands, and an import could
[apply commands exactly once](following.md). Joining the two meets all four conditions with no new
storage code. It costs more CPU, because the standby executes each write again: see the figures.

Each primary follows for its own slots, in its process. The alternative was an outside process with
the importer's writer. It would have to be run, supervised and divided by hand.

## The first load, and gaps

| Option | Verdict |
| --- | --- |
| Scan a scratch copy, and send its keys as commands | A reload would first empty the slot. Reads would miss keys, and a promotion in that time would have less than before. A lost key would stop it. |
| **The restore's files, imported with the position in one shard change** | Chosen. The slot changes atomically, and keeps its old data until then. |

Each slot is loaded at its own latest restorable time. A common time would let one shard with a gap
hold back all others.

A slot that the log cannot continue is marked as outdated in its position. The same path serves a
gap, a restore, a recovery, a log that retention has deleted, and a command that fails on the
standby. That last use can hide a bug, so the scenarios require that it never happens.

The follower keeps no state of its own. A load, a migration or any error starts it again from the
stored positions. Handing tracks from the loader to a running follower was the first plan, but a
new track invalidates the event in progress. The restart reads up to 15 s of log again, since that is how often an idle slot
stores its position: about 50 KB/s of log for a whole cluster.

## Transactions of any size

`COPY` or `ZUNIONSTORE` can create millions of members in one transaction, and a transaction of the
standby changes at most 131,072.

| Option | Verdict |
| --- | --- |
| Load the slot again | A nightly rebuild of a leaderboard would replay up to six hours of log |
| Commit in pieces, and store how many are done | Readers see half a collection, and a promotion must wait for it or be refused, even if the archive is gone |
| **Fill a temporary key, and rename it in the real transaction** | Chosen. Nothing is resumed, because a repetition starts with `DEL`. The key's deadline has passed, so it lives exactly until the promotion. |

## Promotion

The command asks the archive, not the nodes, whether the source is alive and where the log ends. A
node whose requests hang would report that nothing is new. Two readings 3.5 s apart are most of the
promotion's time. With `--accept-data-loss` it watches for up to 30 s (bug 549).

The mark was meant only to stop a returning cluster. The old cluster closes its slots by a logged
change, though, and that change reaches the standby through the archive. Once every slot has it, the
standby has every write. So `--force` is a switchover without loss, which the way back needs anyway.
It costs each primary one more GET every 1.5 s while an archive runs.

The first version took a missing confirmation, after 6 s, for a lost source, and a pending handoff,
after 2 s, for one that was never archived. Both lost writes (bugs 427 to 429 and 431). Now the
operator says which case it is, by `--force`, and each case has its own proof: the retirement, or
the catalog's end for each slot. A timeout only fails.

## Figures

`bench/standby --shard-size 100MB`: two shards into three, 60,000 requests/s, a million members,
a `file://` store, and all six nodes on one 32-core machine whose load average was above 50. The
generator read every key back after each promotion.

| | |
| --- | --- |
| Lag: p50, p99, maximum | 0.76 s, 1.63 s, 2.56 s |
| Cores of the source, with its reads, and of the standby | 1.39, 0.61 |
| First load of 200 MB | 16 s |
| Catch-up after 20 s | 3.8 s |
| `promote --force`, and `promote` after a loss | 2.4 s, 3.6 s |

The lag is the upload interval of 1.5 s plus a poll. S3 adds one PUT and one GET; that is not measured.

## What the scenarios found

They run two simulations in turns, over one bucket, and compare every key. Two defects showed only
with some seeds: the decoder gave up at a paged string of size 0, which a reload hid, and a copied
stream lost the pending entries whose stream entries were deleted.

## Limits

- A primary downloads the whole log of each source shard that shares a slot with it.
- A slot that has just been loaded is behind the others of its source shard, which wait for it.
- A change of a primary's slots starts its follower again.
