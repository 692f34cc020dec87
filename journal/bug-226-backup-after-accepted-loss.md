# Bug 226: the backup after an accepted loss erased the last instance of the lost keys

Found by an independent tester (model), recovery and pacing. Version 0.3.0 has it too.

**How it showed.** After `recover-shard --accept-data-loss` from a damaged copy, one key was absent. The next `backup` into the same directory succeeded without a
warning, and `restore --slots` then restored nothing.

**Cause.** The check of [bug 153](bug-153-backup-replaces-last-intact-value.md) compares loss markers. `recover-shard` and `recover-etcd` leave none.

**Fix.** Before the download, and again before it replaces the manifest, the command fetches the recovery epochs of all shards, removed ones included. It fails if one is above the epoch
at the cut of that shard's stored part. Backups of 0.3.0 have that epoch too, so they are protected and raise no false alarm. A shard without a part may have gained slots since the
backup, so for those the new file `recovery-epochs` has the values that the last run saw.

**Rejected.** A new field in the manifest or in the reply to `LAYOUT` would break the commands of 0.3.0. The file alone would not protect their backups, nor a
first backup during which the recovery happens. Comparing keys cannot tell a lost key from a deleted one.

**Test.** `BackupLossScenario.BackupFromBeforeAnAcceptedLossStays` and `AcceptedLossOfAShardWithoutAPartKeepsTheBackup`.

**Cost.** After any accepted loss, even one that lost nothing, the operator must rename the directory or use another, and the next backup copies everything. There is a new subcommand,
`RECOVERY-EPOCHS`. The check is skipped if the two nodes that the command asks run 0.3.0. It reads a node's view, so that a backup still works without etcd.
