# Bug 309: a lease survived while its node refused writes for lack of space

**Found by** simulator seed 16,010,395, at commit da44470. Open; no fix was tried. It was not shown on real processes.

**Symptom.** Another program had filled the disks of a primary and of one of its replicas, during an outage of etcd. The primary's node refused writes for over 500 ms while a lease pinned 2,220 bytes.
The check ends the run there, so the real duration is unknown. No check had found a loss or a wrong answer by then.

**Cause.** Not established. The primary logged `cannot change the members` just before, so one guess is the log lease of the full replica, whose demotion needs etcd.
The seed passes at bad0215, but its trace differs there, so that shows no regression.

A later reading of that seed's log gave a second guess. The node had just failed to write `manifest.tmp`, and a failed publication stays charged to the leases that it would have made pin files.

**Test.** None on the current code. The seed shows the bug at 29e7a7d, and its expected failure passed as soon as the server's timing changed, so that was removed. Every seed and scenario still runs the check.
