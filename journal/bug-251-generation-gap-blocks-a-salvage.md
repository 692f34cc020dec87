# Bug 251: after `recover-etcd` without any copy of one shard, the salvage of another was not restored

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** `restore --replace` skipped slots 0-8191 as migrated, although no migration had ever run.

**Cause.** The recovered shard raises its generations against the claims of the absent one, and the restore took any higher generation for a
migration.

**Fix.** `AddGenerationGap` encodes the previous generation of each slot in the raised one, and the restore accepts exactly that pair.

**Rejected.** Comparing generations modulo the gap could miss a real migration, because a handoff gives all of its slots one generation.

**Test.** `GenerationGapTest.IsDistinguishableFromAHandoff`.

**Cost.** Slots whose generation was raised a second time still counted as migrated, which is bug 263.

**Without the fix.** That test fails with a plain gap, but passes without the change to the restore, so
`LostHandoffScenario.SalvageIsRestoredAfterEtcdWasRebuiltWithoutAnotherShard` was added, whose restore skips slots without either change.
