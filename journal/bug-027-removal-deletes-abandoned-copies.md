# Bug 27: `remove-shard` deleted the copies that `recover-shard` had abandoned

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** Two nodes returned after the recovered shard had been removed, and deleted the last instances of 200 writes.

**Cause.** The shard's record, and with it `recovery_epoch`, is deleted with the shard.

**Fix.** The removal moves that epoch into the cluster record's `removed_recoveries`, in the same transaction. It waits for format level 4,
because an older node ignores the field and drops it when it rewrites the record.

**Rejected.** Keeping every copy of a removed shard would leave 450 GB behind each ordinary removal.

**Test.** `LostHandoffScenario.RebuiltEtcdGivesALostImportAnOwnerAndResyncsReturningNodes`.

**Cost.** An optional field in etcd. A shard that was ever recovered cannot be removed during an upgrade.
