# Repairing damaged records and ranges

## Problem

Any checksum failure or read error in a data file stopped the copy, and the node then synced a new
one. With one bit flipped in a different record on two copies, and the third node lost, the sync read
the first source's bad record, which stopped that source, and then the second's. Both were gone within
0.3 s although every record still existed. A sync reads every byte, so it is exactly what finds latent
damage, and it runs exactly when the shard has the least redundancy.

## Why the simulator had passed

Three things hid it, and all three were the code's own assumption written down again.

1. The fault injector damaged at most one disk of the whole cluster, and waited until that file was
   gone and every shard was healthy before it damaged another. Discarding the whole copy is always
   safe under that rule.
2. The checker accepted a discarded copy on any disk that had ever had a flipped bit, stopped checking
   that directory's files, and let `verify` fail once while a corrupt file existed. It described what
   the code did, not what a user needs.
3. Read errors were drawn per operation for a limited time. No byte was ever unreadable for good.

`LatentDamage` now damages all copies at once, with flipped bits and unreadable bytes, and does not tell
the checks. They therefore allow no discarded copy, no failed `verify` and no error but a refusal.

## Options

| Option | Why not |
| --- | --- |
| Copy the damaged bytes from a peer by offset | Copies flush and compact on their own, so they share no files |
| Rebuild the bytes in place from logical content | A chunk's checksum also covers dead records, which no copy has, and a run's block holds differences between two states, which no other copy has in that form |
| Download the slot from a peer, as a migration does | Fails when two copies are damaged in one slot, which is the usual case for one large leaderboard. It also moves 2 GB for one record. |
| Log a repair record, so that all copies rewrite the key | Needs a quorum and a primary, and makes healthy copies write |
| Rewrite the damaged file locally, and fetch only what cannot be read (chosen) | |

With the chosen design no file is ever modified, so leases, transfers and backups did not change. An
upload that meets damage ends its lease. The next attempt waits for a checkpoint without that file, and
the receiver reuses all the others.

## Naming a record

The design said that compaction keeps a record's logical address. It does not: entries have no version,
and 28 bytes of memory per key leave no room for one. Adding 6 bytes per key for a rare event was not
worth it, and old files would lack it.

An interval serves instead. A copy knows that a record has been current from some address (its own, if it
is still in the log, and otherwise the last frozen cut or import) up to the applied address. All copies
apply the same log, so two records whose intervals overlap are the same. The peer answers with exactly
that record or with a miss. It needs no epoch, no read index and no trust, because a copy applies only
committed records. A primary has applied at least as much as its replicas, give or take one batch, so its
requests almost never miss. The same request can therefore spread cold reads over the replicas' disks.

A record that a peer serves from its cache has the current expiry, which can make it 8 bytes longer than
the stored one. The size class in the hash table would then be wrong. Restored records therefore have no
expiry, which the index entry overrides anyway, and are padded to the old size.

## Rebuilding an index

The hash table knows which records of a damaged section are live, but not which tombstones and expiry
entries the section had. Dropping them would bring deleted keys back at the next restart. Rewriting the
whole slot would be safe, at 2 GB per slot. Reading the older sections' indexes costs 15 bytes per key
instead: each older put whose key is now absent gets a tombstone, and each whose expiry differs gets an
expiry entry. That is a superset of what mattered.

## Rebuilding a range

A key's weights sum to its membership. The damaged run's weight is thus the membership on a peer minus
the weight in the other local layers, if both are taken at one address, and it is the same at every
address. So each page of 128 KiB per layer can use its own address, and nothing pauses: the peer reads at
its applied address, the requester waits until it has applied that far, replays its own log over the
page, and reads its other layers in the same turn. On a primary the collection's staged records are
undone and restaged around that read. Rotating the memtable instead would have made one tiny run per page
of a hot leaderboard.

A value that a newer layer hides cannot be recovered, and no later checkpoint needs it.

The first plan was a full merge with a patch. That rewrites 40 GB for one block, while queries wait. Now
only the damaged file's sections are rewritten. All runs of the slot are merged only if another local run
is damaged in the same keys, or if data is lost.

`MergingCursor` was the wrong reader: it fetches the next block before it returns the previous key, so
damage just beyond an interval would fail it, and two copies with adjacent damaged blocks could not help
each other. `PageReader` picks its blocks from the indexes first.

A block of a small, new run can span most of a large collection, and its repair then reads that span
from the peer. Comparing page hashes first would save the network traffic but not the reads.

Two copies whose damaged blocks are in different runs can overlap in keys although each member is stored
somewhere, and membership is then unknown on both. For a flipped bit there is a way out: a block
has a 64-bit checksum, so trying each of its 32,768 bits finds a single flip with certainty, and without any
peer. Records and value indexes have 32-bit checksums, with which one such search in 100,000 would accept
wrong bytes, so they are not corrected.

### Rebuilding a block

The version policies and the chunk search below were [replaced](range-repair-rule.md) later.

Bugs 125 and 166 both had the data somewhere, and no proof that it was current. The damaged block's own checksum is such a proof, whatever the source.
Its index gives its key interval, size, total weight and filter. The local layers give each key's state before it, and for keys that a newer layer has, whether they
existed after it. Other copies supply the values. Six policies choose among a key's versions, and each resulting sequence replaces either the whole block or one
range of its entries, so the source needs only the entries in the damaged bytes. If the sources are damaged too, a [second search](bug-125-overlapping-range-damage.md)
chooses among the instances of each entry.

A bad sector takes the checksum of a block too. The guesses for all damaged blocks of a chunk are then checked together against the chunk's 64-bit checksum.

Marking a loss discards the readable layers of its interval, which another copy may need. So a request for versions starts the receiver's own rebuild,
and a copy marks nothing while another one is rebuilding there. A rebuild never waits for another one, so they cannot deadlock.

Rebuilt blocks stay in memory until their file is released, outside the node's `memory`. They take at most the size of the damage that no copy could read.

## Data that no copy can read

The file must still be replaced, or no sync could read it. A record becomes a marker that keeps the key's
name if that is intact. For a range, three representations were considered:

| Representation | Result |
| --- | --- |
| Mark the whole collection | One block would cost a leaderboard of 40 million members |
| A special block with a weight | Every merge, cursor and rank estimate would have to know it |
| Filler entries, and a list of intervals in a reserved collection (chosen) | Merges and transfers need no change. Counts and outside ranks stay exact. |

An interval also [keeps the members](bug-289-small-block-loses-whole-collection.md) that its damaged block cannot have changed.

One trap: removing a member whose score entry is lost leaves a weight of -1 with nothing to cancel. A scan
that skips entries by counting them would be off by one behind the interval. Scans of such a collection
start with an offset query.

A marker is written only if every voter has reported damage. A read error can be transient on all copies
at once, so it counts only after five minutes. Markers are not final: an audit asks the peers again, so a
returning copy ends the loss.

## Results

Three nodes on one overloaded machine, a sorted set of 2 million members, four bytes overwritten on the primary. One run each:

| Request | Damaged file | Latency |
| --- | --- | --- |
| `GET` | One record | 1.5 ms |
| `ZRANK` | 64 MiB | 1,096 and 1,022 ms |
| `ZRANK` | 8 MiB | 127 ms |

A range query waits for its whole file. Installing the restored block in memory first would cut that to one round trip, but
needs a second mechanism: the block must keep its size, and must not be used by an older checkpoint.

1,600 new seeds passed, with 558 injections of latent damage, 1,807 restored records and 540 restored pages. The first
version of the test that repairs under writes restored nothing, because the writes had pulled every block into the cache.

## What it does not repair

- Damage that prevents a copy from opening and that the scrubber has not found yet, and a damaged file of an import
  whose record cannot commit without it. These still replace the whole copy, whose files are kept. Leased log and imports, block indexes
  and a sole voter were at first not covered either: see the files of bugs 35, 36 and 38 to 41.
- Two copies whose blocks have more than one wrong bit and overlap in keys, with no third copy, if neither block can be rebuilt. The overlap counts as lost. For a
  sorted set the other ordering still holds those members, and stays readable.
