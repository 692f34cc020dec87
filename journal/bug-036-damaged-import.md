# Bug 36: a damaged imported file closed copies

**Found by.** Independent testers (model), storage and stress.

**Symptom.** Copies closed as damaged at a restart, or when a replica fetched an import, although they had
repaired the file.

**Cause.** The import table kept the original file for other copies, and any error in it stopped this one.

**Fix.** Recovery omits unreadable imports, or an unreadable table, unless the log after the cut names one. An
upload that meets damage in an applied import takes a checkpoint and drops the import; its receiver gets a
full sync.

**Rejected.** Dropping the import before that checkpoint is published: a crash would leave a log that cannot
be replayed.

An import that a restart must replay could not be loaded with a damaged index or directory. That was bug 39 in an imported file. The receiver of a
[salted file](salted-files.md) now builds a second instance of both, and a restore writes salted value segments.

**Test.** `RetainedDataScenario.DamagedLeasedImportClosesNoCopy`, `IndexDamageScenario.ReplayedImportClosesNoCopy`.

**Remaining.** Imported files of version 0.3 have the limit of bug 39. A copy that meets damage while it forwards an import that it has not
applied yet still closes; no fix was tried for that.
