# Bug 257: many syncs that finish together nearly fill a tight disk

**Found by** an independent tester (model), limits. It remained after [bug 216](bug-216-concurrent-syncs-fill-disk.md).

**Symptom.** `replace-node` moved 8 shards, with about 215 MiB of checkpoint files, onto a disk of 260 MiB, under 2,500 SET/s. Less than 1 MiB stayed free in 3 of 3 runs,
with "No space left on device" in checkpoints and in an installation. The syncs then finished without loss. At 10 SET/s, 84 MiB stayed free.
Version 0.3.0 stayed at 0 until the run ended. Since the fix of bug 240, four of five runs kept about 7 MiB free, and one only 1 MiB.

**Causes that are fixed.** In a simulated sync of 16 shards, the log files took 12 MiB while the node reserved 1.5 MiB.

| Cause | Fix |
| --- | --- |
| The node's reserve omitted each log up to 1/16 of the free space, which for 16 copies is all of it | A seeding copy's whole log counts |
| Each sync could keep four segments of log however scarce space was, although the node reserves four in total | The syncs share those four |

In three runs of the tester's script with 250 MiB, at least 6, 2 and 7 MiB stayed free, without "No space left on device". Before, 0, 0 and 4 MiB did, with that error in two runs.

**Test.** `SyncLimitsScenario.ShortLogsOfManySyncsFitTheFreeSpaceTogether`. With six seeds, all failed without the fix and passed with it.

**Cost.** Concurrent syncs on a tight disk restart their logs sooner, which takes a checkpoint of the source each time: about three times as many logs were begun in the simulator.
They took 34 to 39 s there, instead of 36 to 41 s.

**What remained.** With 16 shards, 37 or 40 MiB and 20 segments of writes per second, four of six simulated runs still fell below two free segments. All six did before.
Downloads may use the reserve down to two segments. Several installed copies then catch up or compact at once, apparently because each measures the same free space.
Before the fix, one run stayed at 28 KiB free with two syncs unfinished, also after the writes ended. An independent tester (model), moves, later showed such stalls
on real processes, with 80 MiB of data and a disk of 109 MiB. With 24 shards and 5 MB/s of overwrites, 16 KiB stayed free in both runs. With 0.4 to 1 MB/s, three of four runs stalled,
one with four shards: the reserve was free again, but not the 125% that clear `disk-full`, so the learners got no log. They kept 16 to 18 MiB of log files.

| Failed attempt | Result |
| --- | --- |
| The first fix alone | 1 MiB stayed free in the tester's script, which took 30 s longer |
| Both fixes, and downloads leave room for the other logs | One of the six runs failed, but a download that is refused verifies all of its staged files again |
| The same, but the syncs share the four segments only once a log restart is requested | Three of the six runs failed |

## Second fix

A developer (model) reproduced the stalls, and found a cause that does not depend on the load.

| Cause | Fix |
| --- | --- |
| A checkpoint includes up to 50% garbage. A source offered 29 MiB for 20 MiB of data, for ever, to a disk with 22 MiB available. | The sync's `detail` asks the shard's copies to compact down to 4%, if half of the checkpoint would fit. They raise `compacting_for_sync`. |
| The receiver's installed copies kept their garbage too, because space above 150% of the reserve is not scarce | A refused download raises `sync_lacks_space`, under which they compact |
| `disk-full` cleared only at 125% of the reserve, which learners without log never reached | It also clears once the reserve has been free for 30 s |
| Downloads took the space in which the other syncs' logs had to be checkpointed. With none left, no copy could free any. | A download leaves room for those logs |
| Each copy could leave 1/16 of the free space unflushed and unreserved | All copies together get half of it |
| Learners measured the same free space before their appends | Each reserves twice its unwritten log |
| A mark that cleared within 3 s released the withheld log of 16 voters at once, 4.3 MB onto 3.6 MB | The mark lasts 5 s while no shard needs the node, so they return as learners |

`replace-node` moved 80 MiB onto a disk of 109 MiB, with segments of 1 MiB, transfers of 8 MiB/s, and 30 s of overwrites. The machine was overloaded, and each cell is one run.
The changes were not measured one by one.

| Shards, overwrites | Before: duration, least free space | After |
| --- | --- | --- |
| 4, 1 MB/s | 40 s, 3.8 MiB | 41 s, 3.5 MiB |
| 4, 5 MB/s | Stalled, 0 | 34 s, 7.4 MiB |
| 24, 0.8 MB/s | 49 s, 0 | 23 s, 1.4 MiB |
| 24, 5 MB/s | 58 s, 2.1 MiB | 36 s, 5.1 MiB |

**Tests.** In `SyncLimitsScenario`: `SourceRemovesGarbageThatDoesNotFitItsReceiver`, `LearnerCatchesUpOnceItsReserveStaysFree`, `ConcurrentSyncsToATightDiskFinishOnceWritesEnd`,
and the former expected failure `ManySyncsNeverFillTheReceiverDisk`. The last four fixes have no test of their own.

**Cost.** While a download is refused, copies compact down to 4% and take a checkpoint each second. That lasts as long as the disk is too small, and beyond a `cancel`. An independent tester (model), limits, saw a primary write about 20 MiB/s to its disk instead of 1.7 while 300 MB could never fit 250 MiB, in one run.
A brief `disk-full` mark under writes now demotes the node's replicas. A node with over eight copies and under 16 GiB to spare throttles writes sooner.

**Rejected.** A field in `FinishRequest` instead of the `detail` was written but never run; the `detail` reaches all possible sources and needs no new message.
A delay of 10 s for clearing the mark let a demoted replica replay its shard's deletions before the full sync of [bug 91](bug-091-full-replica-gets-no-deletions.md) could begin,
so `ShardSurvivesAVoterFailureWhileAFullReplicaIsReplaced` never reached its trigger.

**Still open.** In the simulator, with segments of 128 KiB, disks of 1.4 to 1.8 times the data still fall below two free segments. With 16 shards of 1 MiB, one of four runs
at 1.6 and 1.8 times stalled below the reserve, probably because of the overhead of its many small files. Two of its copies waited for log that the mark withheld.
Before the 5 s rule, one run ended with no room for any checkpoint. Nothing but more space ends that state, and the rule only makes it rarer.
`SyncsToATightDiskLeaveTwoSegments` was the expected failure until the fifth fix.

## Third fix

`ConcurrentSyncsToATightDiskFinishOnceWritesEnd` stalled for 5 of 36 seeds, with no room for any
checkpoint. A seeding log pauses at its share of four segments, but its size was taken from its
finished segment files. When other syncs had installed, a paused log resumed, and appended the 900 KB
that its connection had queued while those files still showed 128 KB. Its checkpoint then filled the
disk. The size now includes the unwritten batches, and 60 of 60 seeds finish.

Ending the stream of a paused log on a marked node, to discard the queue, left 1 of 36 stalls, and
added nothing to that fix. A disk of 1.4 times the data still falls below two free segments for
about half of the seeds.

## Fourth fix

This followed the sync by slot range and the [disk space manager](disk-space-manager.md). The simulator ran four syncs of 4 MiB each under overwrites, with a
trace of each copy's files at every new minimum. Its first result was that "1.4 times the data" is misleading: with segments of 128 KiB a compacted copy
takes 5.2 MiB, so that disk of 22.4 MiB holds four copies and the reserve of 1.2 MiB with almost nothing to spare. At 1.5 times there is room.

| Cause in the traces | Fix |
| --- | --- |
| A download could take all but two segments, and a compaction took one of those | A sync leaves six |
| A learner skipped its check while it saw its own `disk-full` mark. When the mark cleared, the primaries saw that first, and four learners took 500 KiB each. | The shortcut is gone. The poll of the voters already tells whether the shard needs the copy. |
| A seeding copy with installed slots was not checked at all while its log was short. One run ended with 15 KiB free and no room for any checkpoint. | It leaves room to checkpoint its log |

| Variant, disk of 1.5 times the data | Seeds below two free segments |
| --- | --- |
| Before | 7 of 16 |
| Six segments, and no shortcut | 2 of 50 |
| Six segments, and the check of seeding copies | 1 of 20 |
| **All three** | 0 of 50, and all finished |

| Failed attempt, disk of 1.4 times the data | Result |
| --- | --- |
| A sync leaves the whole reserve of the data that it adds | No seed ran short, but 11 of 12 never finished |
| Only one copy of the node compacts within the reserve until its checkpoint is published | 4 of 16 instead of 6 of 16. Not worth a node-wide token. |
| The two checks with two segments | 9 of 16 |
| The two checks with three segments (1.5 times) | 3 of 8 |

**Cost.** At 1.4 times, 12 of 20 seeds now wait for space with a refused download or a `disk-full` mark, against 2 of 16 before. They keep room for checkpoints, and
a repair in that state moves to another node if there is one.

**Still open.** One of those 20 seeds fell to 241 KiB, and one of six with 16 shards at 1.8 times to 135 KiB (before: five of six, down to 11 KiB).

## Fifth fix

After slot groups were resized, `LearnersThatCatchUpTogetherLeaveTwoSegments` stalled for ever at its
seed 3. `ConcurrentSyncsToATightDiskFinishOnceWritesEnd` had done so for 1 of 40 seeds before.

**Cause.** It was a circular wait. A seeding copy had downloaded all of its slot groups, 5.6 MB for
about 4.2 MB of data, and its log ended 16 KB before their cut. It could compact them only after
installing them, which needs that log. The primary withheld the log because of the node's
`disk-full` mark, and the mark stayed because the groups were not compacted. Downloads may use the
reserve, so a download alone can raise the mark.

**Fix.** At format level 5, the primary does not pause the stream of a seeding learner. That copy's
`LogAdmission` already limits the log to its share of the reserve and leaves room to checkpoint it.
Voters, which `LogAdmission` does not check, and complete learners are paused as before.

**Wrong guess.** The six spare segments of `LogAdmission` were not the obstacle. With one to three
fewer, seed 3 still stalled, because the batches never arrived.

| Test, by `PINKV_SCENARIO_SEED` | Before | After |
| --- | --- | --- |
| `LearnersThatCatchUp...`, default seed | Stalls | Passes |
| The same, 8 runs for each seed | Seeds 1 to 8 pass | Seeds 1 to 14: no stall; 1 of 112 runs fell to 224 KiB (seed 7), below two segments |
| `ConcurrentSyncsToATightDisk...` | 1 of 40 stalls, at an earlier commit | 0 of 100 |
| `SyncsToATightDiskLeaveTwoSegments` (1.4 times), default seed | Passes | Passes |
| The same, seeds 1 to 8, 16 runs each | 1 of 127 runs fell to 254 KiB | 0 of 128 |

**Still open.** The run that fell to 224 KiB was not traced. It passes without this fix, and one run
cannot tell whether the fix makes such a minimum more frequent. The test with 1.4 times the data no
longer shows the bug with its own seeds, and it does not check that the syncs finish. A seeding
voter on a marked node may still wait for log in the same way; no run showed that.

## Sixth fix

The run that fell to 224 KiB, and another that the first change brought up, were traced with each
copy's log at every probe.

| Cause | Fix |
| --- | --- |
| Two learners had each accepted about 600 KiB of log that was not written yet. Their reservations ended with the next message or with the stream, and compactions took that space. | A reservation shrinks only as the log is written, and the stream ends after it |
| A sync left room for the backlogs of all copies but the largest. That one, of 1,348 KiB, then left 43 KiB during its checkpoint. | It leaves that backlog and four segments, if this is more than six segments |

With the first fix alone, 1 of 20 seeds of `LearnersThatCatchUp...` failed. With both, that test and
the two others of tight disks pass with seeds 1 to 20.

## What remains

A sweep with twelve seeds each wrote for 40 s and then waited for two minutes.

| Shards; disk per data | Least free space, KiB | Unfinished | Without writes, of six |
| --- | --- | --- | --- |
| 4; 1.4 | 609 | 6 | All finish |
| 4; 1.5 | 575 | 0 | |
| 16; 1.6 | 402 | 11 | All finish |
| 16; 1.8 | 695 | 0 | |

No run fell below two segments, which are 256 KiB. But a disk that takes the syncs of idle shards may
never take them after overwrites: in the two runs that were read, the last download was refused again
and again, once for 4% more than was available. `tests/known_bugs/cases/syncs_wait_for_space.py` is
the expected failure.
