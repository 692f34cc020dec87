# Bug 225: raising `lease-cap` did not end pacing

Found by an independent tester (model), recovery and pacing. A regression from the fix of [bug 140](bug-140-move-under-load.md), never released.

**How it showed.** After a reload from 8 MiB to 10 GiB, the documented remedy for `writes_paced`, the shard stayed at 58 of 399 writes/s.

**Cause.** Only the lease's release or a revocation after the last step ended the limit, and the new cap caused no revocation.

**Fix.** Each revocation records the lease limit that the transfer exceeded. Pacing is suspended once the cap is higher. If that cap revokes the transfer too, pacing resumes at the same step.
A limit that the free disk space sets varies all the time, so it must double.

**Test.** `LeasePacingTest.RaisedCapEndsPacingUntilItIsExceededToo`.

**Cost.** A cap that is raised too little costs the transfer one more revocation.
