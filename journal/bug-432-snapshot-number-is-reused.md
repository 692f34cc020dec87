# Bug 432: an earlier generation restored a later backup's data

Found by an independent tester (model), archive. Fixed.

**How it showed.** The operator deleted a damaged snapshot object, as the manual says, and ran the next backup. Generation 2 then passed `--verify-only`, and restored the
values of generation 3.

**Cause.** A backup names a snapshot by its number, and the next number was the highest listed one plus one.

**Fix.** A new snapshot also skips every number that a backup names, so generation 2 fails with "it is missing". The empty snapshot that retention writes follows the
same rule; it would have restored such a generation as empty.

**Rejected, by reasoning.** A cut or a checksum in the reference is the more direct proof, but protects only backups that are written from now on, and the periodic
backups that nodes write would have needed the upgrade's gate. The other series need nothing: files are named by their content, and a log object that is uploaded
again has the same batches.

**Cost.** Each snapshot first reads the headers of the backups, about 36 with the archive's defaults.

**Test.** `UrlBackupScenario.GenerationWhoseSnapshotWasDeletedRestoresNoLaterData`.
