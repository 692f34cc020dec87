# Slots that follow an outside source

An import from a live Redis and a standby need the same three things of a slot: it refuses clients'
writes, nothing in it expires, and it applies each of the source's transactions exactly once. All
three must hold through restarts, failovers, syncs and migrations, because some move is always
running. [The format](../docs/formats/following.md) has the result.

## Where the state lives

| Option | Verdict |
| --- | --- |
| A flag in etcd | A primary with an outdated view would expire a key, or take a write. The position cannot commit with the data. |
| A shard property | A control record has a batch of its own, so it cannot commit with a transaction. A migration does not carry it. |
| A hidden key in each slot | Syncs, migrations and the overlay carry it for nothing. But every reader of keys would have to hide it: SCAN, DBSIZE, the key counts, backups, the change feed and salvage. Each transaction and the active expiry would need a bitmap that is derived from those keys, in every path that installs files. A restore would bring the closed state back. |
| **A table beside the keys, like the logged watches** | Chosen. One record type, one field of the manifest and one of a shard change. The bitmap is the state itself. |

The session changes by a shard change, one per shard. Such a change already holds its slots until it
is applied, and aborts their transactions, so no transaction sees a pending session. The price is
that it aborts a running migration of those slots, which is then repeated. It happens a few times per
import. The position changes by a data record, which a migration's tail forwards like any other.

An ended session stays in the slot. Without it, a delayed `begin` could close the empty slots of a
cluster that has just been opened.

## Exactly once

The first sketch compared the source's offsets on the server. A snapshot has no offsets, a new
snapshot starts new ones, and a standby's positions are in several logs. So the server compares only
a **sequence** that the writer counts per slot, and stores the position as opaque bytes.

- A number that the slot has is skipped, so a request with an unknown outcome is simply sent again.
- A gap means that a recovery has removed committed writes. It is an error.
- A new writer first replaces the follower id, and then reads the positions. Its predecessor's requests
  in flight cannot commit after that, so it may number and group its transactions differently.
- All transactions of a slot lock one pseudo key. A repeated request may overlap its original.

The server merges small transactions up to 16 KiB into one of the store, with one position record.
A snapshot in random slot order therefore pays that record once per slot and batch, and the batches
grow by themselves when the server is the bottleneck. After a failure it repeats the group one
transaction at a time, so the error names the right command, and the earlier ones commit.

## Expiry

Redis hides a key on a replica once its deadline has passed, and keeps it for the stream. That was
the first plan here too. But pinkv promises that an expired key never reappears, and the stream may
renew it. So reads see such keys, and the slot's time for expiry is simply 1: only the anchors of
spilled collections, whose deadline is 1, go. Relative deadlines and stream times still use the
clock. Floors take effect when the slot opens, which was [bug 379](bug-379-clock-correction-expires-imported-keys.md).

## Three questions, not one bit

`IsFollowing` at first meant "refuse writes", "suspend expiry" and "may be unloaded" together, and
only commands with a key asked the last question. A retired slot wants the first without the second
([bug 437](bug-437-retired-cluster-revives-expired-keys.md)). Scans, backups and an import's slots
need the third ([436](bug-436-loading-standby-lists-replaced-keys.md),
[521](bug-521-import-reload-answers-absent.md)). `storage/store/source_rules.h` now has one function
for each. They derive their answers from the stored session and position, so no format has changed.

## The snapshot: files or batches

The design had the importer write files for the restore path. They need the cluster's hash seed, a
sort by slot, scratch space for a whole shard, and a second encoder for every type. Batches of
ordinary commands need none of that, and a collection in pieces is only more commands. Files were to
be built only if batches missed 500,000 keys/s, so they were not measured.

Five million keys of 100 bytes from one Valkey, in random slot order, went into three shards at 559,000,
482,000, 554,000 and 253,000 keys/s. The machine's load average was 60 to 76 on 32 cores. The importer
used 1.7 to 2.1 µs per key on its one thread, so it was the limit. The three copies together used 6.9 µs
while the positions were in two maps, and 5.4 to 6.3 µs with an array.

## The cost without an import

A transaction reads one flag at its start, and tests its copy at the first write and for each key
with a deadline. The applier has one more record type to dispatch. That is too little for a
measurement of CPU time to show, and no instruction counter was available.

## What the tests showed

- The fault scenario asserted that some transaction had been sent twice. One seed in six had none, so
  a scenario of its own now cuts the power between the commit and the reply.
- A following slot must accept a pending entry whose stream entry is deleted. Redis uses the same
  `XCLAIM` to remove such an entry, so the behaviour needs an option, `DELETED`.
