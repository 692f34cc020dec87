# Bug 257: many syncs that finish together nearly fill a tight disk

**Found by** an independent tester (model), limits. It remained after [bug 216](bug-216-concurrent-syncs-fill-disk.md).

**Symptom.** `replace-node` moved 8 shards, with about 215 MiB of checkpoint files, onto a disk of 260 MiB, under 2,500 SET/s. Less than 1 MiB stayed free in 3 of 3 runs,
with "No space left on device" in checkpoints and in an installation. The syncs then finished without loss. At 10 SET/s, 84 MiB stayed free.
Version 0.3.0 stayed at 0 until the run ended. Since the fix of bug 240, four of five runs kept about 7 MiB free, and one only 1 MiB.

**Likely cause,** from the log. The seeding logs and downloads use the space down to the reserve, and `disk_full` is raised.
Seven copies then install and checkpoint their logs together, 1 to 3 s later.

**Fix.** Open; none was tried. An untested idea is to let only one copy at a time install and checkpoint while space is low.

**Test.** None.
