# Bug 266: a full disk kept a node's saved records outdated

Found by a developer (model), from a lead. Fixed, from format level 5 on.

**How it showed.** Another program had filled the disk of the survivor of a `recover-shard`. Then etcd and the second new voter were lost. After `recover-etcd`, both
abandoned copies were truncated instead of retained for a salvage. With free space, both were retained. No write of the recovered shard was lost.

**Cause.** Saving the records replaces a file, which needs a free block. So no export had the `recovery_epoch`.

**Fix.** The file is padded to three times its size. On a full disk the node overwrites the padding with a nested state file. The first third is never overwritten,
so a torn write leaves the records of the last save with free space.

**First attempt.** A separate reserve file worked too, but needed a checksum of the file that it superseded. Its disk operations also changed the trace of every
simulation. `GrowthOfOneShardRevokesTheLeaseOnAnIdleOne` then missed its limit by 0.4%, and `RemovedCopyFinishesItsUpload` its precondition, because both [depended on their seeds](loosened-tests.md#fourth-review).

**Test.** `SavedMetadataTest.RecordsAreSavedOnAFullDisk` failed before. The run on real processes holds.

**Limits.** The records still lag if they more than double on a full disk, if the disk has been full since 0.3.0 wrote the file, or if the file system needs space to overwrite.

**Cost.** Each save writes three times the bytes. 0.3.0 accepts the padding, but ignores the file as damaged while the reserve is in use.

**Audit,** by a second reader (model), from the code. No acknowledgment waits for a save. The reserve is written only if the replacement failed before its rename, and a later replacement empties it.
A torn write also loses earlier saves in the reserve, which leaves what 0.3.0 would have had. The reserve is deliberately not gated by level 4: a dead node holds the level back, and that is when
`recover-shard` runs. Only the node's own binary reads the file, and the runbook forbids a downgrade.

## When no node saved the recovery

An independent tester (model), repair and recovery, showed the second limit. `recover-etcd` truncated both abandoned copies, with 2,000 acknowledged writes.
If they had checkpointed those writes, the shard stayed unavailable instead.

**Failed attempt,** since undone. `recover-etcd` was to stop depending on the save. A recovery and the election after it take one epoch each. So if an exported log ends two or more epochs after the
saved records, the epoch before its last becomes the `recovery_epoch`, and copies with older logs become learners. It needs no `--accept-data-loss`,
because the log with the highest epoch would have won anyway.

**Rejected.** Inferring a recovery from any unsaved epoch would also affect a single failover just before the outage. Setting only the epoch leaves the abandoned
copies as voters, and a candidate truncates its log without that check.

**Test.** `BalancingTest.RebuildInfersARecoveryThatNoExportHasSaved` failed before. In both variants of the tester's script, the shard now serves and both copies are retained.

**Cost.** Two unsaved ordinary elections look the same. The shard then counts as recovered: it waits for the other shards to publish their slots,
and the operator must delete a copy that is retained from an earlier epoch.

**Not covered,** by reading: a salvaged survivor that stops before its first election is only one epoch ahead, so its recovery is not inferred.

**Why it was undone.** An independent tester (model), recovery, lost 100 acknowledged writes with it, without `--accept-data-loss`. After two unsaved ordinary elections, one current copy was missing
and the other's log was truncated. The export shows only the readable end of a log, so that copy became a learner instead of counting as damaged, and the outdated third sealed alone.
That is worse than losing writes that the operator had already given up. The inferred epoch also made `backup` report a loss, and an export with damaged `metadata` has no epoch to infer from.

## The recovery is logged

The saved records are a cache, so no fix of that file could be complete. Each
[logged membership](logged-membership.md) now has the `recovery_epoch` and the ids of the abandoned
copies. The first is in the survivor's first epoch record, and the shard serves only once that is on
two disks. Manifests keep the newest. A copy that becomes a voter again leaves the list.

`export-metadata` reads that record by the verification that a start runs, which needs no hash seed,
so it works with a damaged `metadata` file too. If the newest exported record has a later recovery
than the saved ones, `recover-etcd` takes the recovery and the members from it. The members matter:
otherwise the abandoned copies count as present voters, and the loss of both new ones goes unnoticed.

Nothing is inferred from epochs. The undone attempt could still have returned in another form: an
abandoned copy rejoins, its log is truncated, and the only other export has the older list. So an
export says whether the log is damaged, and such a copy stays a voter, which counts as lost when it
fails to open.

**Tests.** `test_recovery_that_no_node_has_saved_keeps_the_abandoned_copies` rolls back or destroys
every `metadata` file. `test_unsaved_elections_are_not_taken_for_a_recovery` is the counterexample
above.

**Not covered.** A recovery during the upgrade to 0.5 is logged only once the upgrade has ended, and
without the ids. A recovery whose shard has never served is not logged, and no write depends on it.
