# Who may delete a copy

## The problem

Release 0.2.0 lost data that was still readable on some disk. Five places discarded a copy, each by
a rule of its own, and none looked at the copies that remained.

| Place | Its rule | How it lost data |
| --- | --- | --- |
| Supervisor, damaged copy | Delete once the shard no longer names it | The successor's registration was enough. Two damaged sources were gone in 0.3 s. |
| Supervisor, removed copy | Delete at once | A drained node came back and deleted the last intact copy. |
| Membership policy | Remove a failing replaced copy unless its successor is syncing | With three zones both share a zone, so one outage removed it. |
| Scrubber | Fail the copy if two other voters exist | Those two could be damaged too. |
| `BeginSeeding` | Discard the checkpoint when the log has a gap | The sources could fail during the 20 minutes of the sync. |

All errors of decoding, too, were `kCorruption`: an etcd reply that was not JSON, or a bug in an
index, counted as a damaged disk.

## Why the simulator passed

- It damaged one disk at a time, and waited for a healthy cluster before the next. That is the
  assumption under which deleting at once is harmless, so the injector shared the code's blind spot.
- Its checks asked whether clients saw a loss. A deletion that leaves two good copies shows nothing.
  No check looked at the deletion itself; the retention check skipped `*.removed` directories.
- Its leak check demanded that every directory without a member disappears, which rewarded the bug.
- Every I/O error ended with its fault, within 6 s, so reopening forever always worked.

`DeletionMonitor` now reads the disks at each deletion and counts the other copies whose files match
their checksums. `FailReads` makes a file unreadable for good.

## The rule

Closing a copy only renames its directory. `RetainedCopies` deletes it once three other voters have
each taken a checkpoint of all acknowledged writes and read every file of it back, after the closing.

| Meaning of "verified" | Verdict |
| --- | --- |
| Three voters in etcd | Rejected: latent damage is exactly what a voter does not know about. |
| Scrubbed within the last interval | Rejected: up to a week of undetected damage. |
| The digest of `pinkv verify` | Rejected, although it needs no new request: it decodes every record and member, pins a checkpoint outside the lease cap, and restarts after each failover. |
| Chunk checksums of a fresh checkpoint | Chosen. It is sequential, paced at the lowest priority, pins one file at a time, and hands what it finds to the repair. |

The price is one read of the shard on three disks after each move, and the old directory for that
long. By arithmetic that is 21 minutes for 190 GB at 150 MB/s; it was not measured at that size.
Requests that arrive together share a pass. A 0.2.0 node cannot answer, so directories stay until
their shard's voters are upgraded.

A retained copy may hold slots that have migrated since, so their present owners are verified too.
That also covers a removed shard.

## Exceptions

- **Disk space.** A node that was down for long needs a full sync of every copy, and may lack the room
  for both generations. Waiting for a third voter would then never end. If the disk is full or a sync
  does not fit, two verified voters suffice: the data still has two good instances.
  A full replica that closed only to free its space is reopened if its deletion is blocked, and no new
  copy starts before that is decided ([bug 197](bug-197-voter-fails-during-resync.md)).
- **Small placements.** `recover-etcd` can leave a placement of two nodes. The count follows the
  placement, but is never below two.
- **`recover-shard`.** A copy from before the recovery may hold the abandoned writes, and three
  verified voters say nothing about those. It stays until the operator deletes it. Comparing epoch
  histories would miss committed writes after the copy's cut, so the shard's record has the epoch.

## A copy that is behind the log

Keeping the old checkpoint in the same directory would need two manifests and two logs in one store.
Keeping the id for a new directory would be an emptied disk under a voter's name. So the copy closes
and a new id syncs, which is the path of a wiped node. One wrong guess: `verify` assumed that a member
stays open while it is synced again, and failed. It now repeats when the members change.

A second one: the first version closed at once, even as a voter. To the seal rule its successor makes it
a lost disk, so a primary that failed before the demotion left a shard that could not elect. The copy now
refuses the stream and waits up to 6 s for its demotion.

## Using a retained copy

Keeping it open would cost its index memory during the verification, so it stays closed. The node
reopens it if the placement returns to that node. A returning copy joins as a learner while its shard
lacks voters. `recover-shard` names a closed copy as a member without ports; a flag in the node would
have raced with the registration of the node's other copy of that shard.

## Persistent I/O errors

Rebuilding after a fixed time would turn an outage of two cloud volumes into two lost disks. So the
node first tests the disk with a small file.

| Observation | Reaction |
| --- | --- |
| The test fails | Keep reopening. After `repair-delay` the copies move, as those of a dead node do. |
| The test passes, 9 failures (22 s), and the copy was demoted | Rebuild it on this node. |
| The same, but it is still a voter | Wait for 15 failures (82 s) and for no other voter to be lost. After a restart of all nodes, the election needs this. |
| The rebuilt copy fails in the same way | The disk counts as failed for a day, and all copies move. |

A broken invariant or malformed input only reopens the copy. A rebuild would hide the bug and, since
it is deterministic, could take all three copies.

## Smaller cases

- A damaged lease table or identity file no longer costs the copy: leases are revoked, and the name of
  the directory has the identity.
- After a failed sync, recovery replaces the newest log segment by a copy. One wrong read made that
  copy permanently wrong. It is now compared before the rename. If it cannot be finished, `log.tmp`
  stays and makes the next recovery try again, instead of trusting a sync that no longer reports the error.
