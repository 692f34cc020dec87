# The change feed: annotations, the follower and its cursor

## Problem

The log holds results, not commands, and it was built for copies that have the state. A reader
without that state could not interpret it:

| Record | What it lacks |
| --- | --- |
| Delete, expiry | The key's name and type. It has a digest. |
| Member records | The key. They have a collection id, and those of a new collection precede its put, possibly by thousands of batches. |
| List entries | Their index. They have positions, which only the whole list can rank. |
| A sorted set's tombstone | Its first rank. Redis cannot remove by (score, member) bounds. |
| A field record | The deadline that the field keeps. HSET on the other side would remove it. |
| Consumers and pending entries | The group's name. They have its number. |

An annotation record had a format, but nothing wrote it, and its fields covered only the first two
rows.

## Where the knowledge comes from

| Option | Verdict |
| --- | --- |
| The reader keeps a copy of the data | No cost on the nodes, but a feed of one key pattern would need 36 TB, and a standby twice its disks |
| Log the commands too | Doubles the log, and the reader needs the state for INCR, SPOP or a script's result |
| One annotation after each transaction, with its net effect per key | A swap by three RENAMEs has no net form without a temporary name, and lists need each step |
| **An annotation before each record that needs one** | Chosen. The decoder's state is the last annotation, and ends with the batch. |

A put of a string or a small collection is complete, so SET, INCR and a cart's HSET log nothing new.
The common list steps are the defaults: RPUSH has no annotation beyond the key's. An annotation is 8
bytes plus the name, and 5 more with a deadline.

Transaction boundaries were dropped from the format. A batch has whole transactions, so a position
between batches never divides one.

Every run of member records starts with an annotation, also that of a collection without a key. A
record without one therefore proves that the log was written while the archive was stopped, and is
an error. Otherwise it would look like an abandoned spill and vanish. A transaction that began
before the flag was set fails at its commit for the same reason.

The annotation of a member record is inserted after that record is encoded. Appending it first could
move the write set's buffer while the record's value points into it.

### Spilled collections

| Option | Verdict |
| --- | --- |
| Report the members under the anchor's name, and the commit as a rename | Stateless, but shows uncommitted data, and `--match` cannot know the name |
| Spool them until the commit | Disk space, and a cursor that cannot pass a running command |
| **Read the log again at the commit** | Chosen. The put's annotation has the first spill's address. A transaction spans neither a failover nor a handoff, so that is one range of one log. |

### Expired keys

Active expiry has only digests, so it reads each name, eight at a time, as it does for keyspace
events. 600,000 uncached keys of 1 KB with one deadline went at 348,000 keys/s without an archive,
and at 9,200 with one, on a machine with a load of 88 on 32 cores. The main job writes 8,300 keys/s
per shard, of which few expire, but a smaller cluster can exceed that, and its memory would then
fill because of a backup feature. A deeper queue would take the disk from the clients. So keys that
were five minutes overdue at first got no names, and [bug 393](bug-393-standby-keeps-keys-that-expired-in-an-outage.md)
added the condition that the backlog itself is five minutes old. That was
[bug 510](bug-510-expiry-omits-names-after-a-backlog.md): every key now gets its name, and such a
backlog gets the deeper queue after all.

Fields that expire look like HDEL in the log. They are marked, because `export --finish` waits for a
second without writes and would otherwise never see one.

### Cost

CPU time of the primary's node per request, four alternating runs of 600,000 pipelined requests on
the same busy machine. "On" includes everything else that an archive costs a primary.

| Command | Archive off, µs | Archive on, µs |
| --- | --- | --- |
| SET, which has no annotation | 2.6 to 3.5 | 3.5 to 3.8 |
| EXPIRE | 2.8 to 3.2 | 3.4 to 3.8 |
| ZINCRBY in a large set | 6.4 to 6.9 | 6.5 to 8.2 |

The rise is about the same with and without an annotation, so the annotations' share is below the
noise. The machine had no instruction counters. With the archive off, a write tests a flag and a
null pointer.

## The follower

A *track* is a set of slots at one position of one shard's log. At a handoff the slots become a
*departure*, and a search of the target's newest header finds their activation. They then start a
new track there, usually behind that shard's main track. Only a shard's earliest track advances, and
it merges with each that it meets.

The first idea was to stop the target's reader at each activation until the source's reached the
handoff. That needs start positions that form a consistent cut, which neither snapshots nor a
standby's positions per slot do. Tracks accept any positions, and cost a second read of one or two
objects.

If the activation is in a gap or in an abandoned history, it never appears. Taking "another shard
owns the slots now" as proof is wrong, because the target's archive may merely lag. So the search
accepts the present owner only after the target's own log shows a break, or if that owner got the
slots by a restore.

## The cursor

The interface asked for a cursor in each line. An exact one has about 40 bytes per shard: 10 KB for
240 shards, beside a change of 200 bytes. A time would be short, but is ambiguous after the shards'
time has gone back, and one lagging shard would make every restart repeat the others. So cursors are
lines of their own, twice a second, and each change has an `id` instead.

## Measurements

`bench/changes` on that machine, with a load of about 50: 457,000 lines/s and 1.65 µs of CPU time
per line for the mixed workload, whose lines average 366 bytes, and 763,000 lines/s for ZINCRBY. One
thread decodes and prints, so the main job's 2 million writes/s need about five readers with
`--slots`. Each downloads only the logs of its slots' shards.

## What the tests found

- The simulator applies the feed to a snapshot under faults, with restarts from random cursors, and
  compares the result with a restore. It found that SETRANGE far into a new key logs a size of 0
  first, which the decoder refused. 54,000 random commands against Valkey had not.
- The fuzzer found that a NaN score in a forged small set reached the JSON writer.
