# Sync by slot range

## Problem

One lease covered a whole shard for a whole sync, from one source, and the primary sent the new copy
a third log stream. So the pinned bytes and the cost of a failure grew with the shard:

| Bug | What was seen, on real processes |
| --- | --- |
| [320](bug-320-sync-adds-a-third-log-stream.md) | At 85% of the link's capacity, writes waited 4 to 5 s |
| [321](bug-321-hot-shard-outruns-its-sync.md) | At three times the mean load and the default ratio of cap to data: 11 to 14 revocations, and writes that waited 14 to 20 s |
| [324](bug-324-sync-waits-for-a-dead-source.md) | A sync waited over a minute for a drained source, and then started from zero |

## Design

The unit is a slot group. The new copy has one apply cursor. It leases a checkpoint whose cut is at or
after the cursor, holds the cursor at that cut, downloads the group's sections with the migration's
code, and installs them with the code of an import. `docs/architecture.md` has the steps.

| Question | Options | Choice |
| --- | --- | --- |
| How groups with different cuts meet | One cursor that stops at each cut. Or a replay position per slot. Or no indexes until the end, and then one replay from the lowest cut. | One cursor. With positions per slot, a flush before one group's cut erases later writes. The last option keeps the whole log of the sync on disk. |
| The store's state | A fourth state. Or `kSeeding` with indexes. | `kSeeding`. About 60 places test for `kComplete` or `IsReadable`, and all stay right. Only the applier, the checkpointer and the monitors use the new `HasIndexes`. `owned_slots` and `migration_state` look empty meanwhile, so nothing that relied on that can act. |
| An import or a drop in the log | Makes its slots missing. Or installs them. | Installs them. The copy already fetches an import's files before it stores the record, and both replace all data of their slots. A flush ends a sync at once. |
| Who forms the groups | The source, from a byte limit in the request. Or the receiver, from slot sizes. | The receiver: two sources need disjoint groups before either has answered, and the sizes also give the total for progress and disk space. |
| Damage in an installed file | Repair it. Or take its slots again. | Take them again. A range repair waits for the cursor, the cursor for a group, and the group for merges of the damaged run. |
| Who decides on the relay | The receiver. Or the primary. | The primary. Only it sees that a relay has stalled, and it already knows when it needs the new copy for an election. |
| The switch from the relay to the primary | Within the stream. Or by reconnecting. | By reconnecting, after the promotion. It needs no new state, and the three streams then last only until the replaced copy is removed, 40 to 580 ms in the runs below. |
| What the relay sends | Committed batches. Or all that it has. | All. A log that ends in an epoch is a prefix of that primary's log, and the commit address reaches a replica up to a heartbeat later. |
| A relay in a repair | Always. Or only while three voters work. | Only then. In a repair the primary has room for the stream, and every commit waits for the one replica. |
| Two sources | Always. Or only in a repair. | Only in a repair. A planned move leaves one replica free for commits, and the replaced one [need not apply its log](file-shipping.md). |

`SyncPlanner` is the pure part: groups, sources, retries, and the limit on the cursor. Up to four
groups are unfinished, so the next download overlaps the installation and the checkpoint of the last.
The next group is requested before the previous one releases the cursor. Otherwise the cursor runs to
the end of the log, and the source has to take a checkpoint for each group.

## Checks

`tests/model/sync.pml` has two sources, any division into groups, a failure, a restart, a gap and a
damaged file: 12 million states with two slots and two records. Each of its nine weakenings breaks an
assertion. One of them became a rule in the store: once no slot is missing, none may be uninstalled,
because the running checkpoint would complete the copy without it.

`StoreModelTest` reseeds by random groups beside transactions, imports, flushes and power losses. Eight of
eleven simulator seeds use groups of one slot or 4 KiB. Neither the model nor the seeds found a fault in
the first version; everything below came from scenarios and real processes.

## What went wrong

The runs are of a replacement of a node with four copies of 200 MB, throttled to 3,000 IOPS and 500
Mbit/s, with segments of 1 MiB and a cap of 14 MB. One shard takes 25,000 writes/s. The machine was busy
with compilers, so the times show only the direction.

| Version | Replacement | Longest write |
| --- | --- | --- |
| Groups of half the cap | Unfinished after 180 s, at 3 MB/s per shard | |
| At least 256 KiB per source file | 60 s; 131 s | 2.9 s; 2.7 s |
| A lagging compaction gets its share | 80 s | 3.6 s |
| A minute before a group may pace | 101 s, without pacing | 10 s |

In the last run all four nodes reported log writes of over 150 ms at once, on a machine with a load of 88.
Whether the case keeps its writes below 2 s on a quiet machine is **not measured**.

1. **Wrong guess: a smaller group has a shorter lease.** Every file spans most slots, so a group takes a
   part of each. With 260 files, a group of 7 MB had parts of 27 KB and took 2.7 s, and one of half the size
   took 1.4 to 3.2 s. Creating and syncing the files sets the time. Groups of 97 MB took 4 to 10 s
   and were not revoked, because a file leaves the lease once it is confirmed, and the oldest go first.
   So the number of files now gives a lower bound. At full size it does not bind: 5,000 files give 1.3 GB.
2. **Compaction starved on every copy of the hot shard.** The floor for local work covered two bytes per
   logged byte, which is the checkpoint alone. The shard grew from 260 to 800 files, the backlog was
   charged to each new lease, and one of them "needed" 437 MB. A lagging compaction now raises the floor
   to eight bytes, and the shard stayed below 300 files. The whole-shard sync had the same starvation.
3. **Revocations in quick succession started the pacing of writers.** The garbage that earlier groups had deferred
   revoked five leases in 5 s, before any checkpoint. A group now has a minute before it may pace.
4. **A revocation before the first byte made the copy avoid that source,** although it was only verifying the files
   that it had from there. They were outdated when it came back.
5. **Leaving a demoted source after 2 s without data** broke the upload of a removed copy at a low rate limit, whose
   frames were 12 s apart. Only an attempt that has received nothing is cancelled early.
6. **Four syncs onto a disk of 1.5 times the data** stalled in 3 of 32 seeds before this change, and in 7 of 32
   with it. Halving the group after its log has filled the disk made that 0 of 41.

## Groups against the whole shard

`bench/hot-sync --sizes 1GB --rate 25000`, with the transfer rate fixed at 200 MB/s. The whole shard got a cap as large as its
data. Two runs each, side by side on the busy machine. The parts had about 256 KiB, a quarter of their size in a shard of 150 GB,
so this overstates the cost per file.

| | 30 to 32 groups | Whole shard |
| --- | --- | --- |
| Receiver's CPU time until its promotion, s/GB | 7.5; 7.5 | 1.4; 1.5 |
| The same with the compaction afterwards | 8.4; 8.5 | 2.0; 2.1 |
| Source's CPU time, with its ordinary work during the longer sync, s/GB | 4.8; 2.2 | 1.4; 1.5 |
| Receiver's disk writes per byte of files | 2.3; 2.2 | 1.4; 1.4 |
| Receiver's files at its promotion | 1,229; 1,372 | 162; 163 |
| The same 5 s later. The source had 165 to 176. | 397; 262 | 165; 167 |
| Receiver's peak memory, MB/GB | 190; 185 | 187; 178 |
| Rate, MB/s | 63; 90 | 154; 158 |

**Groups cost the receiver four times the CPU time here.** Two thirds of its profile are in the kernel: creating,
allocating and syncing 5,000 files, and the wakeups for that. The rest is the log that it now applies, and the compaction.
No function of pinkv has over 3%. Creating a file holds the download for 0.9 ms, of the 7 ms that a part of 1 MB takes at 150 MB/s.

Groups are the default nevertheless, because a move is always running and the whole-shard sync fails exactly when the shard is busy
or a machine dies. A shard below one group takes the old path unchanged. `sync-group-size` above the shard's size selects that path for
any shard. The rate on a quiet machine, the target of 83,000 writes/s, and the growth from 2 to 20 GB are **not measured**.

Groups now [grow while the shard writes little](slot-group-size.md), which about halves that cost.

## Limits

- A lease pins whole files. If the writes replace more than the cap while even the smallest group is sent,
  the sync paces them or never ends ([bug 140](bug-140-move-under-load.md)). Copying a group's sections into
  a file of their own would bound the pinned bytes by the group's size. That is not built.
- A gap in the log still costs everything. The log lease is revoked only after the checkpoint leases.
- The receiver rewrites most of what it gets, because the parts are small. Packing them on arrival would be the
  same work as that compaction, before the copy is complete instead of beside and after it.
- A relay sends a returning copy's backlog unpaced. The other replica commits meanwhile.
