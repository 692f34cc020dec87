# Bug 124: a full sync installed a damaged staged file

**Found by.** Described in this journal, and reproduced by an independent tester (model), stress.

**Symptom.** A file that was damaged while the receiver was down became part of a healthy voter.

**Cause.** A full sync reused complete staged files after checking only their directory.

**Fix.** Each staged file that predates the opening of the copy is verified once before its reuse.

**Rejected.** Verifying at every attempt: each retry of a large sync would read all its files again. Later
damage is left to the scrubber, as in any other file.

**Test.** `ResumeTest.SyncDoesNotReuseAFileThatWasDamagedAcrossARestart`.

**Cost.** A sync that resumes after a restart reads its staged files once.

**Without the fix.** With loaded staged files counted as verified, the test's receiver ends with another digest than its source.
