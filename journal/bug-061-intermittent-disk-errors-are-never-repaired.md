# Bug 61: a disk with intermittent errors was never repaired

- **Found by** an independent tester (model), simulator seeds.
- **Symptom.** With 20% of the operations failing, the copy was reopened for ever, without a condition.
- **Cause.** A failed disk test reset the copy's failure count, and one passed test reset the disk's deadline.
- **Fix.** A disk has recovered only after passing its tests for 30 s, or for a shorter `repair-delay`. Rarer errors let most tests pass, so the copy's count leads to a rebuild as before.
- **Test.** `HungDiskScenario.CopyMovesAfterTheRepairDelay`.
- **Cost.** `disk_failed` clears up to 30 s later.
