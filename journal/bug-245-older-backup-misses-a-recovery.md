# Bug 245: the first backup after an upgrade could replace the last instance of lost keys

**Found by.** An independent tester (model), operator tools. It remained after [bug 226](bug-226-backup-after-accepted-loss.md).

**Symptom.** After a backup by 0.3.0, a shard was added, got slots and was recovered with a loss. The next backup erased 1,000 keys that existed nowhere else.

**Cause.** Without the file `recovery-epochs`, the check assumed that every recovery of a shard without a part preceded the backup.

**Fix.** It assumes that none did.

**Test.** `BackupLossScenario.AcceptedLossOfANewShardKeepsABackupOfVersion03`.

**Cost.** A backup of 0.3.0 is also kept if such a shard was recovered before it. The operator then needs a new directory.
