# Bug 170: a drained 0.3.0 node deleted abandoned writes after `remove-shard`

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** Two drained machines booted with 0.3.0 after the recovered shard had been removed, and deleted the last instances of 200
writes.

**Cause.** The removal waits until every node knows `removed_recoveries`, but retired nodes do not count, and nothing stopped them from
starting.

**Fix.** A cluster record with `removed_recoveries` has version 2, which older releases reject before they touch a copy.

**Rejected.** Counting retired nodes would block the removal for ever behind a dead machine.

**Test.** `RebuildTest.OlderVersionsRejectAClusterThatHasRemovedARecoveredShard`.

**Cost.** After such a removal, no older node starts.
