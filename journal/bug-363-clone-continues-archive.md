# Bug 363: a clone of a cluster continues the original's archive

**Effect.** A cluster that was started from copies of another's disks and etcd has that cluster's
archive settings. Once it reached a later epoch, it started a new history in the archive. A restore
to the latest time then gave the clone's data, and the original could archive nothing more.

**Cause.** `WaitForOrigin` took any archived end outside the copy's history for the result of a
recovery. That case predates the cursor's `recovery_epoch`, which now identifies every recovery.

**Fix.** Without a recovery, such an end is an error that names the cause. The first idea was a random
id per history, but a clone copies that id too. The log's history already tells the two apart.

**What remains.** A clone of a cluster that has archived nothing since is its valid successor. If
both then run, the first to write wins, and the other raises an alert. An operator who runs
`recover-shard --accept-data-loss` on a clone declares it the successor.

**Test.** `test_clone_does_not_continue_the_archive` in `tests/cluster/test_archive.py`.
