# Bug 51: a migration and the repair syncs wait for each other

Found by an independent tester (model), simulator seeds. Open until a tester has checked the change below.

**Cause.** Staging waits for a lost voter, while its renewed lease keeps that voter's sync queued.

**Change.** The fix for bug 31 made this reachable with one lost disk on two hosts, and fixed seed 147 hung. A target that has had a superseded voter
for 5 s now releases its lease, and the seed passes.

**Test.** That seed, and an expected failure in `tests/known_bugs` that shows the bug only in some runs.
