# Bug 179: a long `restore` gave up at its second transient error

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** Two failovers 63 s apart ended a restore at 62%.

**Cause.** As in bug 126, only finished slots moved the retry deadline, and one run can take longer than it.

**Fix.** A failed run counts as progress if it got further than any earlier one on that primary.

**Test.** `BackupScenario.LongDownloadSurvivesInterruptionsOverAMinuteApart` now restores too.

**Cost.** None.
