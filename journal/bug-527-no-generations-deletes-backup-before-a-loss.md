# Bug 527: `backup --url --keep-generations 0` deleted the last backup before a data loss

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** A scheduled backup with that flag ran after `recover-shard` had left a lost slot. It warned, exited with 0, and deleted the only backup with the
slot's keys. With a directory, the same flag fails and keeps it.

**Cause.** The two rules that keep backups after a loss applied only with at least one generation. The flag was thought of as an operator's way to clean up, but
the changelog recommends it for every run.

**Fix.** Both rules always apply. An operator who no longer wants the backup from before an accepted loss deletes its object.

**Cost.** Such a URL keeps every backup while a slot is lost.

**Test.** `BackupLossScenario.UrlWithoutGenerationsKeepsTheBackupBeforeALoss`.
