# Bug 25: nodes that returned after `recover-etcd --accept-data-loss` never rejoined

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** They refused to truncate committed records, ten times a second. Without a later checkpoint they erased the abandoned
writes instead.

**Cause.** `recover-shard` sets `recovery_epoch`, by which an older copy is retained and replaced. `recover-etcd` did not.

**Fix.** It sets that epoch for each shard whose loss was accepted.

**Rejected.** Setting it for all shards: their replaced copies would wait for a manual deletion although nothing was lost.

**Test.** `LostHandoffScenario.RebuiltEtcdGivesALostImportAnOwnerAndResyncsReturningNodes`. Its first version searched the reply to
`PINKV RETAINED-COPIES` for the directory and failed, although the copies were kept. It now looks at the disks.

**Cost.** The abandoned copies stay until the operator deletes them.
