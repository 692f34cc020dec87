# Bug 153: backup replaces last intact value

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** A backup of a shard with lost data reported success, and replaced the backup that still had that data.

**Cause.** Reading back checked only chunk checksums, which loss markers pass.

**Fix.** The backup lists the live keys that have a loss marker or a lost interval. If the directory's earlier backup lacks one of those
losses, the command fails and keeps it. Otherwise it succeeds with a warning that names the slots, as do `restore` and `restore
--verify-only`.

**Rejected.** Failing on every loss would leave a cluster with one lost key without any backup.

**Test.** `BackupLossScenario.EarlierBackupWithTheLostDataStays`, which failed before the change, and
`KnownLossIsReportedAndBlocksNoBackup`.

**Cost.** All three commands read the files' indexes once more; not measured. After a loss, periodic backups into the same directory fail
until the keys are restored or rewritten.
