# Bug 216: concurrent syncs fill their receiver's disk

Found by an independent tester (model), space and damage. It remained after [bug 82](bug-082-sync-log-fills-receiver-disk.md) and [bug 184](bug-184-sync-restarts-log-for-ever.md).

**How it showed.** Four shards with 100 MiB synced onto a disk of 260 MiB, under overwrites of 6 MB/s. Just after the installations the disk had 0 bytes free,
and checkpoints failed (4 of 4 runs).

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| The node's reserve was the largest of any copy, but all copies checkpoint the logs of their syncs at about the same time | It also counts the other copies' log beyond what the write throttle permits |
| An installed copy received its paused log at the speed of the link, before the `disk-full` mark reached its primary | A complete learner measures the free space before each append, and pauses below the reserve plus the running downloads. Once its node is marked, it closes the stream, and the primary decides as before. |
| A download checked the free space only at its start | It checks before each file, and leaves two segments |

**Failed attempts.** With the first fix alone, many simulated variants still filled the disk. A learner that paused until its shard's other voter was marked
as down failed `ShardSurvivesAVoterFailureWhileAFullReplicaIsReplaced`.

**Test.** `SyncLimitsScenario.ConcurrentSyncsLeaveSpaceToCheckpointTheirLogs` requires 256 KiB free. It left 52 KiB before, and at least 2.3 MiB now (12 seeds).
The tester's script keeps 11, 13 and 15 MiB free, and its replacement takes 42 to 43 s instead of 51 to 95 s.

**Cost.** One query of the free space per append of a learner and per downloaded file, unless space is ample. If a voter fails while its replacement waits for
another download's space, writes wait until that download ends or the voter's node is marked as down. That delay was not measured.
