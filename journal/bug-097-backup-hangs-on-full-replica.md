# Bug 97: backup hangs on full replica

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** `backup` hung if its source's disk filled.

**Cause.** Only a stalled applier was detected, not a checkpoint without space.

**Fix.** The source fails a request whose checkpoint has no space. That change came with the fixes of the syncs and of `verify`. The backup
then moves to another voter, as after any transient error.

**Test.** `BackupScenario.SourceWithoutSpaceForACheckpointIsReplaced`.

**Cost.** None.
