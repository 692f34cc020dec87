# Bug 233: a salvage inferred the salt of a lost write

**Found by.** An independent tester (model), file format. A regression of [salted files](salted-files.md).

**Symptom.** The last 60% of a value segment had the bytes of an older one, in the only input. The salvage reported the loss of the index,
but dropped the 192 current records and kept the outdated ones.

**Cause.** Without a directory, the salvage took the salt of most records.

**Fix.** The salt is computed from the file's name instead of its path, so a salvage can compute it after the directory has moved. It takes that
salt if any record has it.

**Test.** `SalvageScenario.KeepsTheCurrentRecordsBeforeALongerLostWrite`.

**Remaining.** A file from a sync or an import has the salt of its source. Without both directories, nothing in it says which salt is current, so
the majority still decides there, and the salvage reports that later changes may be missing.

**Without the fix.** With the majority's salt, the test salvages 162 keys instead of 118 or 119.
