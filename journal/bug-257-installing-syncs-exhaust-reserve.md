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

**Still open.** With 16 shards, 37 or 40 MiB and 20 segments of writes per second, four of six simulated runs still fell below two free segments. All six did before.
Downloads may use the reserve down to two segments. Several installed copies then catch up or compact at once, apparently because each measures the same free space.
Before the fix, one run stayed at 28 KiB free with two syncs unfinished, also after the writes ended. An independent tester (model), moves, later showed such stalls
on real processes, with 80 MiB of data and a disk of 109 MiB. With 24 shards and 5 MB/s of overwrites, 16 KiB stayed free in both runs. With 0.4 to 1 MB/s, three of four runs stalled,
one with four shards: the reserve was free again, but not the 125% that clear `disk-full`, so the learners got no log. They kept 16 to 18 MiB of log files.
`tests/known_bugs/cases/many_syncs_fill_disk.py` is the expected failure.

| Failed attempt | Result |
| --- | --- |
| The first fix alone | 1 MiB stayed free in the tester's script, which took 30 s longer |
| Both fixes, and downloads leave room for the other logs | One of the six runs failed, but a download that is refused verifies all of its staged files again |
| The same, but the syncs share the four segments only once a log restart is requested | Three of the six runs failed |
