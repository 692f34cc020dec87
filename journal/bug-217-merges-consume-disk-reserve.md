# Bug 217: near a full disk, range merges use up the reserve and stall

Found by an independent tester (model), space and damage.

**How it showed.** After HSETs had filled disks of 80 MiB, an idle node kept 1 to 2 MiB free with a reserve of 14 to 16 MiB, and stayed `disk-full`. It showed in 8 of 18 runs.

**Cause.** A step that began between two sections of the oldest input skipped the sections before it, which kept their file on disk. Steps shrink with the
free space, so almost every file stayed, and each step took more space. A merge of many runs also keeps one partly consumed file per run.

**Fix.** A step takes a file of the oldest input from its first live section, and also the rest of a mostly consumed file before it. Before each step, a merge gives up
inputs, down to two, until one file per input fits in half of its space. While space is that short, a merge does not begin before another one has finished.

**Wrong guess.** The first attempt addressed only the number of inputs. Its unit test passed, but the tester's script still failed in 3 of 5 runs. A log of every
step then showed the oldest input's dead bytes growing by each step's size.

**Tests.** `MergeStepTest.SmallStepsReleaseTheFilesOfTheOldestRun` (9.5 MB of extra space before, 1.1 MB now) and `MergeOfManySmallRunsFinishesInLittleFreeSpace`. Both failed before.
The tester's script keeps at least 11 MiB free on every node in 16 of 16 attempts.

**Cost.** Near a full disk, entries pass through more merges. That was not measured.
