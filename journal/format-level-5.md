# Format level 5 of the log and the key index

## Problem

Lists, streams, field TTLs, range tombstones and a change feed each need a new encoding, and would be
built in parallel. The value type had two bits in the log, the segment index and memory, and all
four values were taken. The index entry's flag byte and the 28-byte `KeyEntry` had no free bit.
Logged membership needed replicated state that the store does not interpret.

The options below were compared by reasoning. Only the chosen ones were built and measured.

## Types in memory

| Option | Cost |
| --- | --- |
| A 32-byte entry | 14% more memory for every key, and over 40 bytes at the table's load factor |
| New types in the side map | About 60 more bytes for each small list |
| A bit from the expiry | 41 bits of milliseconds end in 2039. A later epoch would add arithmetic to every lookup |
| A bit from the segment handle or the cache position | Halves a limit that stored data or a large cache may already use |
| A bit from the log address | Chosen |

A location has 45 bits for a segment and offset, and used all 45 for a log address too. Only the
distance from the flushed address matters there, and 44 bits cover 16 TiB of unflushed log. The flag
`replaces_flushed_record` has a meaning only while the record is in the log, so it moved into the
freed bit. `location()` masks it with three instructions. That gives eight types in the entry. Higher
numbers use the side map, so the stored formats never run out: they have a whole byte.

## Types on disk

A put of a new type is a new record kind, not a flag of the old one. The old reader ignores unknown
flags and would misparse such a record, but it rejects an unknown kind. The index entry uses the one
unused value of its kind field. Keys of the four old types keep their bytes, and so their digests,
which a rolling upgrade compares with those of version 0.4. The new kinds reject unknown flags and
non-canonical forms, because a repair encodes a record again and needs the same size and checksum.

## Field deadlines

| Option for a large hash | Consequence |
| --- | --- |
| A prefix in each value of space 0 | Existing values have none, so the first `HEXPIRE` would rewrite the hash |
| A second space from field to deadline, and a third by deadline | Chosen. A read needs the second lookup only once the key's earliest deadline has passed |

The key by deadline sorts tagged deadlines by generation first. Under a floor, a plain order by
deadline would interleave expired and live fields, and no rank query could count either.

The earliest and latest deadline are in the put record only. A marker like that of `EXPIRE` would
have needed new cases in the flush buffer, the compaction, the index sorter, the repair and the
salvage. A large hash's put has no value, so logging it again is as cheap. Three times do not fit in
a `KeyEntry`, so such a key uses the side map, as a key with a collection id does.

Inline version 2 puts the deadline inside the value part of a member. The loops that search and
remove members skip that part anyway, so they did not change. A first version tested the encoding for
each member of a scan, which cost `HGETALL` of 32 fields 211 instructions. Testing it once costs 7.

## Descriptors

The first sketch gave each type a function that derives its index keys. A merge would then need the
type to apply a tombstone of a secondary index, and a run has no types. So the derivation belongs to
the space's number: 1 follows from 0, and 3 from 2. The descriptor is plain data, a name and a mask
of spaces, and only the salvage and `TYPE` read it.

The salvage used to divide a collection by the hash in its keys. Opaque keys have no known
distribution, so it now divides every space at sampled block separators.

## Shard properties

One more field in `ShardChange` and `CheckpointMetadata` per feature means edits in the applier, the
checkpointer, the recovery and the salvage each time. A map from (kind, name) to bytes needs none.
It suits state of a whole shard. Lost slots follow a slot's data through drops and imports, so they
have their own field.

An election needs the newest membership in the log, committed or not, without a disk read. Scanning
the log on demand would take as long as a replay. Recovery verifies every batch anyway, so the log
keeps its unapplied control batches in memory.

## What stays unreachable

Below level 5 a transaction with any new encoding fails at its commit. A range tombstone has only a
codec: an import refuses it, the applier stops at it, and a salvage treats its collection as
incomplete. `Collection::Open` refuses new types and field deadlines, because it would otherwise
return expired fields.

## Cost

`KeyInfo` grew from 24 to 40 bytes, and the side map's entry from 40 to 56. Instructions per command
in `command_benchmark`, counted by callgrind just before and after the change:

| Command | Before | After |
| --- | --- | --- |
| `SET` | 2,130 | 2,155 |
| `GET` | 1,618 | 1,624 |
| `INCR` | 2,767 | 2,803 |
| `HSET`, 8 fields | 4,077 | 4,149 |
| `ZINCRBY`, 129 members | 8,083 | 8,095 |

That benchmark rolls its writes back. With commits in batches of 128, a `SET` took 5,436
instructions in version 0.4 and 5,557 afterwards, which includes the split of `Store` and the first
changes of the request executor. `store_benchmark` could not be counted: it hangs under valgrind.

## What the tests found

The end-to-end test first stopped at a check in the run writer. A copy that writes no salts writes
runs of version 1, which have only two key spaces. Test stores have no salts by default, but a node
also suspended them on a nearly full disk, so the first list on such a disk would have stopped the
process. That suspension has to stay gone.
