# Bug 89: expire fills disk

Found by an independent tester (model), storage.

**How it showed.** On full disks, EXPIRE, ZREM and ZREMRANGEBYRANK took the free space to zero. DEL then failed, and the shard lost its primary.

**Cause.** They counted as adding no data, although they add log, markers and removal entries. Merges and compactions could take the last byte too.

**Fix.** They are admitted only while half of the reserve remains. Deletions of whole keys get the rest, and wait for running checkpoints instead of being refused.
Merge steps and compactions share the space beyond the reserve, and enter it one at a time, each after the previous one's checkpoint. See [disk-reserve.md](disk-reserve.md).

**Failed attempt.** At first each step took half of the free space. Only a checkpoint releases a step's inputs, so quick steps halved it until no checkpoint fitted: under ZREM, two of three nodes stayed below 1 MiB.

**Test.** `DiskReserveScenario.OnlyKeyDeletionsUseTheLastHalfOfTheReserve` and `TrimmingASortedSetOnFullDisksLeavesRoomForItsDeletion`.

**Cost.** These commands can now be refused on a full disk. A merge needs about one segment per run, and otherwise waits 5 minutes per step: on a 150 MiB disk with 1 MiB segments, removals were still refused after 40 s, while DEL worked. DEL still fails if another process leaves no room for the log. The cost of classifying a write was not measured.
