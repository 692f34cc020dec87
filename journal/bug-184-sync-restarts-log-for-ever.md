# Bug 184: a sync restarts its log, and with it the download, for ever

Found by an independent tester (model), leases and connections. The fix of [bug 82](bug-082-sync-log-fills-receiver-disk.md) caused it.

**How it showed.** A copy of 100 MiB synced at 6 MB/s onto a disk of 260 MiB, under uniform overwrites of 6 MB/s. The receiver dropped its log about every
10 s, and no attempt ended. Version 0.3.0 finished in 20 s.

**Cause.** A restart abandons the checkpoint that is being downloaded. That fix assumed that the next checkpoint shares most files with it.

**Fix.** `FullSync` restarts the log only while that keeps progress: since the last restart, the missing bytes must have fallen by a quarter of the bytes
received. Otherwise the log stays and its stream pauses, so the primary's log lease keeps the rest. After three paused logs have lost that lease, the log
may use the reserve. The shortage now counts the bytes that downloads have yet to write. A copy that is short of space installs the checkpoint that it has
instead of fetching a newer one. A kept log still restarts if the download finds no room, receives nothing for 10 s, or has a cut beyond the log.

**Failed attempts.** Keeping the log without pausing it filled a disk of 220 MiB, and showed bug 82 again in one of its three scripts. Pausing without
counting the rest of the download left a disk of 180 MiB without room for the first checkpoint.

**Test.** `SyncLimitsScenario.SyncToASmallDiskFinishesUnderUniformOverwrites`, which failed before. The tester's script ends in 28, 29, 32 and 47 s on disks of
180, 220, 260 and 300 MiB (one run each). No test covers the step after three lost leases.

**Cost.** At least one attempt is lost before the log is kept: 32 s against the 20 s of 0.3.0. The receiver raised `disk_full` in all four runs before it finished.
A paused log takes space under the primary's `lease-cap`.
