# Bug 552: a sync from nearly full disks was revoked in a loop

Found in unreleased code by an independent tester (model), who tried to break the fixes of bugs 462 and 507. The loop is fixed; such a sync still costs more than in 0.5.

**How it showed.** 130 MB on disks of 175 MiB, under uniform overwrites of 1 MB/s. The sync was unfinished after 180 s and 193 attempts. Version 0.5 took 51 to 57 s and 3 to 7 attempts.

**Cause.** With scarce space, a lease was charged for all garbage above 4% in its files. Under these writes compaction is always behind that target, with or without leases. So each retry
was charged for a backlog that it had not caused, and was revoked at once.

**Fix.** That charge begins only when compaction has no unleased file left to work on. Residual bytes count against the cap, but revoke nothing for the disk's limit.

| Version | Attempts | Duration |
| --- | --- | --- |
| Only the change for residual bytes | 81 | Unfinished after 85 s |
| Both changes | 11 | 63 s |

Those are single runs on a busy machine. Two more with both changes took 6 attempts and 61 s, and for an independent tester (model) 23 attempts, 114 s and 150 failed batches. At 300 writes/s the sync takes 8 attempts and 61 s, where 0.5 took one attempt and 52 s.

**What remains.** Such a disk cannot keep both a lease and the garbage, so either writes or the sync give way. In that run 57 batches of writes failed; 0.5 also becomes `disk-full` there.

**Test.** `CompactionPolicyTest.ScarceSpaceChargesALeaseOnlyOnceCompactionWaitsForIt`.
