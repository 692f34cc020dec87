# Bug 182: a retried sync installed a damaged staged file

**Found by.** Independent tester (model), core.

**Symptom.** The source of a sync restarted, and a bit flipped in a staged file while the receiver waited. The copy became a healthy voter.

**Cause.** The fix for bug 124 verified only the staged files that predate the opening of the copy.

**Fix.** An attempt that fails after receiving data marks all staged files of the download as unverified.

**Rejected.** Doing that after every failure: attempts that are shorter than the verification would never make progress.

**Test.** `ResumeTest.SyncDoesNotReuseAFileThatWasDamagedAfterAFailedAttempt`.

**Cost.** Each such retry reads the staged files once.

**Without the fix.** With the staged files left verified after a failed attempt, the test's receiver ends with another digest than its
source.
