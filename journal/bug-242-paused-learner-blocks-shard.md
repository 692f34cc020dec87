# Bug 242: a learner that waited for disk space kept its shard down

**Found by.** An independent tester (model), limits. A regression of [bug 216](bug-216-concurrent-syncs-fill-disk.md).

**Symptom.** A learner was 48 KiB behind, on a node whose download of another shard had reserved the free space. When a voter crashed, the shard served
nothing for over 420 s.

**Cause.** The learner paused while the record had two voters whose nodes were not marked. A failed voter stays in the record until it is replaced, and
its node is marked after half of `repair-delay`, or never if only a link has failed.

**Fix.** Before each pause, the learner sends the voters the poll that precedes an election, which changes nothing. It pauses only if two trusted voters
report a working primary. A voter whose log is stalled denies the poll as untrusted.

**Failed attempt.** Polling before every append took 2 s each beside a paused voter. A failed poll now holds for 10 s.

**Rejected** (reasoned). Exempting a small backlog leaves the larger ones. A commit address that stands still shows nothing on a shard that is only read.

**Test.** `SyncLimitsScenario.LearnerThatWaitsForSpaceCatchesUpOnceAVoterFails`. In the tester's script, SET now returns after 0.9 s.

**Cost.** A paused learner opens up to 20 connections per second.
