# Bug 88: migration tail fills target

Found by an independent tester (model), stress.

**How it showed.** Writes to migrating slots filled all three disks of the target, whose own keys could then be neither read nor written.

**Cause.** Tail records were appended without a check of the reserve, and downloads left only two segments.

**Fix.** Each tail message is checked like a write that adds data. A refusal only ends the attempt: `ResolvePendingImport` still asks the source before it aborts.
The download of an import that is not logged yet leaves 125% of the resulting reserve. Fetching a logged import is never refused for the reserve.

**Test.** `DiskReserveScenario.TailThatDoesNotFitLeavesTheTargetWritable`.

**Cost.** A migration to a nearly full shard retries, with the cause in `detail`, until there is room or it is cancelled. Later migrations to that shard queue behind it.
