# One rule for range repairs, and run version 2

## Problem

Bugs [125](bug-125-overlapping-range-damage.md), [166](bug-166-repair-ignores-retained-copy.md),
[312](bug-312-kept-members-are-not-repaired.md) and [313](bug-313-backup-misses-further-loss.md) had
one root. The unit of a repair was the key interval of a block, which a copy could supply whole or not
at all. Five patches had each added a way to save some members of an interval that no copy could
supply, with its own proof and its own reader mode, and the last one caused 312 and 313.

## The rule

An entry is dropped only once every voter has confirmed that it cannot read that entry, and the
damaged file is kept. The code follows from it:

1. **What a copy can read** has one definition, in `PageReader`. A key's newest entry counts if its
   checksum is valid and no destroyed entry of a newer layer may have had that key. A damaged block
   and a lost interval are the same case: an incomplete page.
2. **A copy always sends what it can read.** The requester unites all pages at one log address.
3. **The rewriter writes every united member.** The block indexes give the interval's weight, and
   only the difference is lost.
4. **One function marks a loss,** `CloseIncompleteInterval`. If the loss grows, it requires the
   confirmation, which takes five minutes after any read error, and keeps the files.
5. **The audit applies the same union,** so all copies converge on the same members.

The first design had the copies exchange their unknown key intervals and their known absences, and
intersect them. That was unnecessary. A key that is absent but unknown has no weight, so the count
alone says whether a member is missing. The reply format of 0.4 could then stay: it had an unused
member map beside `damage`.

## A checksum per entry

| Layout | Bytes per entry | Why not |
| --- | --- | --- |
| Checksums in the directory | 4 | A bad sector that takes the end of a block would take every entry |
| In the entry, with the end from the directory | 4 | Without the directory a search must try each start with each end: 8 million trials per block against 32 bits |
| 24 bits and a size | 4 | A damaged entry passes once in 17 million |
| 32 bits and a size, in the entry (chosen) | 5 | |

A sorted set of 50,000 members with names of 12 bytes, two entries each
(`RunVersionTest.Version2HasTheSameDigestAndTakesFiveMoreBytesPerEntry`):

| | Version 1 | Version 2 |
| --- | --- | --- |
| Disk bytes per member | 55.5 | 65.6 |
| Memory bytes per member | 1.83 | 1.93 |

That is 18% more disk, and as much fewer members per cached block. A read still verifies one checksum
per block. A flush or merge computes one more short checksum per entry, which was not timed.

The last entry's checksum is inverted. Otherwise only the entry count, which may be damaged too,
could say that no entry follows the last intact one.

A destroyed entry hides the older keys between its neighbours that pass the filter. If the entry's
own size and the directory agree, and its key has the hash of its field, it hides only that key. The
size alone is not enough: damage that starts there can make one entry seem to fill the place of two.
A lost write could leave such a key of an older file; it must also be in the block's interval and pass
its filter.

## Overwritten entries

The first version passed the test for bug 125 with one seed, and failed it with 7 of 12. The guess had
been that an overwritten entry hides nothing once the count matches. But an entry with a destroyed key
still hides the filter's false positives, and those are members. `OverwrittenEntries` now identifies
it: a key whose weights in the other layers do not sum to its membership had an entry in the block. If
such keys fill exactly the directory's free indexes, nothing else is hidden. An overwritten *update*
has weight 0, and cannot be identified this way.

The same seeds showed that a repair after a restart could mark a loss before the copy had replayed the
records that overwrite the damage. It now waits for them, for at most 10 s, because a shard without a
quorum never replays and may need the repair to get one.

## Proof by log position

A closed copy has the current version of every lost member if its checkpoint is on this copy's log,
at or after the last change of the damaged extents. Three things were harder than expected.

**Members that were removed since.** The closed copy has them too. Once a merge has cancelled the
insertion, nothing tells them from lost ones. Merges therefore keep an absence entry inside a lost
interval. That misses a removal that was merged before the damage, and one that a memtable cancels.
So the members of the closed copy for which this copy has no entry must also be exactly as many as are
lost. The count is the proof; the absence entries only let it succeed. Rejected: weight 0 for the
kept members, with one filler for each, which can double a collection of 40 million members.

**Imports.** Files are imported unparsed, so their positions belong to another log, or after a restore
to this log's past. A shard id in the position does not cover the restore. A file that this copy did
not write could count as unknown, but that is most of a cluster's data after some moves. A field per
file would have changed five message and table formats. The manifest has a map from salt to position
instead, which a sync carries. The marker's position is that of its own extent, so the same code covers it.

**Granularity.** A position per collection in the memtable would cost a search per record. One position
per memtable costs nothing, and is late by at most a checkpoint interval. A merge takes the maximum per
key space, so a collection that is written all the time is rarely provable this way. Before a loss is
marked, the block's checksum still proves such a copy's entries.

## What went, and what stayed

Deleted: `BlockCandidates` with its six version policies and splices, the search over the guesses of
a whole chunk, the partial pages with their counts, two of four reader modes, and the use of a single
unverified block.

`DamagedBlock` stayed, as the only search. It proves what no copy can prove alone: a large value whose
instances are damaged in different bytes, a closed copy's entry of a busy collection, and blocks of
version 1. The first plan was to delete it, but each of these has a test of an earlier bug.

The goal of less code was missed. The repair's files had 4,328 lines before and 4,343 after the
redesign, because the proof by log position, the entry search and the kept files took what the
deletions freed. The identification of overwritten entries added about 110. About 700 lines serve
only unsalted files and the markers of older checkpoints, which must still open.

## Costs and limits

- Until its conversion, a block of version 1 whose checksum is destroyed too is no longer rebuilt from
  its chunk's checksum. The union of the copies still applies.
- The audit reads each lost interval on every copy, at most 5% of the time.
- A loss stays as wide as its block: scans and unknown names fail there.
- A read error inside a lost interval delays that repair by five minutes, even if the other copies
  have every kept member ([bug 346](bug-346-equal-counts-hide-further-loss.md)).
- A node of 0.4 supplies nothing inside a lost interval, so a loss cannot grow before level 5.

## Checks

`RangeLossPropertyTest` cuts each copy's runs at other addresses, destroys random entries in three
rounds, and computes from the files which members some copy can read. 48 seeds passed; four run by
default. Six mutations of the rule are each caught by a `RangeLossScenario`.

On real processes with one and with two nodes of 0.4, each version repaired its runs from the other. Damage
on all three lost the same 74 members on each, and the digests matched after the upgrade.
