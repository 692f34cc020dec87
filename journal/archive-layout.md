# The archive's object layout

## Problem

One process backed up 36 TB in an estimated 26 hours and restored it in 97 (bug 337), and all writes
since the last backup were lost with a site. The layout has to serve four readers without a later
change: a restore to any time, a standby cluster, a change feed, and plain backups. Its writers can
be paused, deposed or cut off at any step, and no clock is trusted for safety.

`docs/formats/archive.md` has the result. This entry has the reasons.

## Log objects: numbered, not named by address

The first design named a log object by history, shard, epoch, start and end. Two uploaders then write
overlapping objects with different boundaries, which is safe, but every reader has to list and to
resolve the overlaps. Two days at one object per 1.5 s are 115,000 objects per shard, and 28 million
for 240 shards. `archive status` would need 28,000 listing requests.

Chosen: consecutive numbers with create-only writes. Creating number N + 1 is a compare-and-swap, so
a shard has one chain whoever writes it. A deposed uploader either loses the race, or wins it with
committed bytes that the other one then continues. A follower asks for the next number and needs no
listing, so it cannot skip an object that a stalled uploader has not written yet.

The price is that the store must honor `If-None-Match: *`. Some S3 servers ignore it, so the first
use of a URL writes one probe object twice and refuses such a store.

Each header repeats the list of spans, so the newest object describes the whole log. The catalog of a
shard costs five listings, two headers, and one header per snapshot. The alternative, a separate
series of event objects, needs two writes that are not atomic. A span is about 50 bytes, and a
migration adds one per run.

## No multipart uploads

Files are stored in parts of at most 4 MiB, each one PUT. S3's documentation gives 5 MiB to 5 GiB per
part and 10,000 parts for a multipart upload, and says that a conflict on a conditional completion
restarts the whole upload. Unfinished uploads also cost money until something aborts them. Separate
objects avoid all that, let a restore of some slots fetch only their parts without ranged reads, and
let each be encrypted alone. They cost 9 million PUTs for a full 36 TB.

Also checked against that documentation: a failed condition is 412; a concurrent conditional write
is 409 and should be retried; a listing page has at most 1,000 names, and continues by an opaque
token while `IsTruncated` is set. Log objects are in directories of 1,000 for that reason.

## Deleting files without claims or clocks

Names by content hash in one pool have a race: an upload finds a file present, retention deletes it,
and the new snapshot names a missing file. The planned answer was a claim object with an expiry. A
collector that is paused between its check and its deletion breaks that, silently.

Chosen: a name is never used again once the newest snapshot omits it. Snapshot N may name only files
of snapshot N - 1, and files under `files/N/`. Any process with any outdated listing may then delete
what its newest snapshot and the kept older ones omit. It also gives resumption for free: every
attempt at N, after any restart, lists `files/N/` and skips what is there.

Readers do register with an expiry. If that protection fails, a restore ends with "missing object",
which is not silent.

Periodic backups expire by count and not by age, and the log's horizon follows the latest restorable
time and not the collector's clock. An archive that has stopped advancing loses nothing.

## Migrations: follow the handoff, do not archive the import

The design archived the files of each import. A run has up to 4 GiB, which takes 40 s at 100 MB/s.
The log behind it could not be restored until then, and some move is always running, so the 5 s bound
would never hold.

Chosen: a slot's history is the source's log up to the handoff, and the target's from the activation.
Records keep their digests and collection ids in a migration, so the two pieces replay as one. The
change feed needs exactly this order too. The target takes a snapshot soon after, which ends the
dependency, and which also covers slots whose source had a gap.

An import by a *restore* has no source log. It is a gap for those slots until the next snapshot,
which starts at once. Archiving those files would close a gap of seconds in slots that an operator is
replacing anyway. A standby or a feed treats it as a reset of those slots.

## Time

An idle shard logs nothing, so its archive could not prove that nothing happened. Options: a read
index per upload, or a logged record. The cursor has to be logged anyway, so the primary logs it twice
a second and its batch carries the time. An isolated primary commits nothing, and so cannot advance
the restorable time. No further protocol was needed.

Logged time can go back after most clocks were wrong. "Stop at the first later batch" would make a
jump of one year hide the next year of writes, so times are lowered to the lowest later one instead.
Neither rule is right for both directions of a jump; this one stays usable.

A primary without a confirmed clock takes plain writes under a logged time that stands still. A
restore into that period would include writes from after the chosen time. The cursor says when the
clock is unconfirmed, and a span with such writes restores no time. Marking every unconfirmed period
would have put a gap into each failover, whose first cursor often precedes the first clock vote.

## Replay

Options: apply records to files offline, with a second implementation of every record type; send
them through the target's replicated log, three times the writes and with the wrong hash seed; or
use a scratch Store. Chosen: the scratch Store gets an import and then synthetic batches, like a
replica of a migration's target. New record types, such as range tombstones, need no change here.
The result goes through the conversion and the two-step commit that a directory restore uses.

Known distance from the floor:

- The primary writes the data twice, to the scratch store and rehashed. With equal hash seeds the
  second pass could be a rename.
- Each run of up to 32 GiB reads its source's whole log, so a 150 GB shard reads it five times.
  Spooling it once, divided by run, would remove that.
- The replicas start to fetch only when the primary has finished a run.
- `--verify-only` runs in one process.

## Who uploads

The primary names the uploader in the cursor and polls it. A rule computed from etcd's record would
not work without etcd, and could not react to one node that cannot reach the store. A new copy has
no old log after its sync, so the first uploader that lacks the log must not declare a gap: the
primary tries every voter first.

The first span of a shard began at the uploader's applied address. A resize migrates into a new shard
within a second, and during an outage of the store the activation then preceded that span: a gap,
although every byte was retained. The cursor now carries the state at which it was created.

## First measurements

`bench/archive` ran once at each size, with four shards on three nodes and a `file://` store, all on
one machine whose 32 cores had a load of over 40 from compilers. The figures show the order of
magnitude, and prove no target.

| | 826 MB, 20,000 requests/s | 114 MB, 40,000 requests/s |
| --- | --- | --- |
| Backup | 314 MB/s | 155 MB/s |
| Restore of that backup, with three copies | 145 MB/s | 52 MB/s |
| Cores of all nodes, archive off (three phases) | 0.88, 1.01, 1.00 | 1.10, 1.06, 1.03 |
| The same with the archive on, without its snapshots | 0.95, 0.99, 1.01 | 1.09, 1.01, 1.09 |
| Writes missing after all nodes were killed | The last 0.54 s | The last 1.54 s |
| Restore without and with the log | 6.7 s, and 7.2 s with 58 s of log | 3.6 s, and 8.3 s with 102 s of log |

The CPU cost is within the noise. Replay ran at about 22 times the rate of the writes in the second
run, whose shards each wrote less than the main job's 8,300 per second. So that target is open.

## For the next readers

- **[Change feed](change-feed.md).** Built, with the [export](export.md).
- **[Standby](standby.md).** It restores, and then follows the same walk by polling the next object number. It must
  share the archive's hash seed, because delete and expiry records have only digests; `pinkv init`
  cannot set a seed yet. The mark of a promotion can be a create-only object beside the root.
- **Import from Redis.** `RestoreFileBuilder` is the hook that turns any source into files on a primary.

## libcurl

Its calls block on threads that start on demand, and so do those of a `file://` store. That keeps a
hung mount from counting as a stall of the node's disk.

Debian 12 cannot link libcurl statically. Linked dynamically, it brought 30 libraries into every
process: `pinkv --version` took 25 MB of resident memory, against 14 MB in version 0.4. A node counts
that against its `memory`, also without an archive. It also brought the shared OpenSSL beside the
static one. Keeping the two apart needs `--exclude-libs`, and mold 1.10 allocates without bound on a
list with a colon there. So the first use of `s3://` loads the library with `dlopen`.

libcurl repeats a request by itself when a reused connection closes before the reply. The first
attempt of a create-only write can therefore fail with 412 against its own object, which the test
with the unreliable S3 fake found. Every 412 is now followed by a comparison of the content.
