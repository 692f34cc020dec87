# Bug 198: a range run was merged without end near a full disk

Found by an independent tester (model), full disks. Fixed. It came with the fix of bugs 92 and 93; 0.3.0 does not have it.

**How it showed.** After every 22nd slot had migrated away, idle nodes near their disk reserve used a core each, or wrote 100 MiB/s.

**Cause.** Near a full disk a cleanup is planned from 4% of garbage, but it skipped every file with less than 6.25%, and was planned again at once.

**Fix.** A cleanup also takes each file that meets the planner's own condition. If the run meets it, so does one of its files.

**Test.** `MergeStepTest.CleanupNearAFullDiskRemovesEvenlySpreadGarbage`.

**Cost.** None.
