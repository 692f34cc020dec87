# Bug 169: `recover-shard` kept a log end from a transient read error

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** After reads of a log had failed during one dry run, later runs still reported the short end, and chose an older copy. 200
of 200 keys had an earlier value.

**Cause.** The scan of a closed copy's log dropped its read errors and returned a shorter end as a success, which the fix of bug 29 cached
until the node restarted.

**Fix.** The result says whether an I/O error occurred. The description then says that the log may end later, and a copy whose manifest gave
an I/O error is listed too. Once every node has answered, the coordinator has such results discarded, so the next run reads again.

**Rejected.** Discarding the result when it is first returned: with two slow, failing disks, each scan would restart while the other
finishes.

**Test.** `AcceptedLossScenario.DryRunReportsAReadErrorAndReadsThatLogAgain`, which failed before the change.

**Cost.** A log with I/O errors is read again by each run.
