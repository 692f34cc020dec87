# Bug 37: a quiet shard never freed imported files

**Found by.** Independent testers (model), migration and stress.

**Symptom.** After a few migrations the disks were full, and an empty cluster refused writes.

**Cause.** An import was dropped with the log segment of its record, and the active segment is never released.

**Fix.** An import is dropped once the published cut and every lease have passed its record, and a lease
before the record is charged for it. That raises `first_streamable_address`, so a member without a lease gets
a full sync. After a restart, reading the record raises the address again.

**Rejected.** Advancing the first address of the log, which a restart undoes. Starting a new segment, which
frees nothing until a later batch and cut.

**Test.** `RetainedDataScenario.QuietShardDeletesImportedFiles`.

**Cost.** A member that missed a migration and has lost its lease always needs a full sync.
