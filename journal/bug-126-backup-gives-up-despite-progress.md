# Bug 126: a long backup gave up at its second transient error

Found by an independent tester (model), scale. Fixed.

**How it showed.** Two restarts of a download's source, over a minute apart, ended the backup at 85% without a retry.

**Cause.** Only finished slots renewed the minute of retries.

**Fix.** A failed download renews it too, if it leaves fewer bytes missing than every earlier one from that source.

**Rejected.** Renewing it whenever bytes arrive: a damaged file, or a lease that is always revoked, would be downloaded for ever.

**What remains.** A restore still stops if one run of 4 GiB fails twice, over a minute apart. It lists the remaining slots.

**Test.** `BackupScenario.LongDownloadSurvivesInterruptionsOverAMinuteApart`.

**Cost.** None.
