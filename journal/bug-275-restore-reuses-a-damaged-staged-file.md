# Bug 275: a restore reused a damaged staged file in every attempt

**Found by** an independent tester (model), operator tools. The fix of [bug 36](bug-036-damaged-import.md) caused it: 0.3.0 closed the primary's copy, and the restore then succeeded.

**Symptom.** A bit flipped in a range file that the primary had downloaded, before a replica read it. The restore failed after 60 s, in 4 of 4 runs. Nothing was lost.

**Cause.** Each attempt adopts the files of the last one. A migration verifies them first, but it was recognized by its lease on the log, which a restore lacks.

**Fix.** `StagingTable::MoveFiles` marks every adopted file as unverified, whichever operation adopts it.

**Rejected.** Marking only the file whose upload failed: other adopted files may be damaged too, and each would cost another attempt.

**Test.** `RestoreScenario.DamagedStagedRangeFileIsDownloadedAgain`, which fails without the fix.

**Cost.** A repeated attempt of a restore reads the adopted files once. It was not timed.
