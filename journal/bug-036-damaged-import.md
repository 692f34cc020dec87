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

**Test.** `RetainedDataScenario.DamagedLeasedImportClosesNoCopy`.

**Remaining.** Damage in an import that is not applied yet, or that a restart must replay, still replaces that
copy. No fix has been tried; `tests/known_bugs/cases/replayed_import_damage_closes_copies.py` shows it.
