# Bug 90: checkpoint without space

Found by an independent tester (model), stress.

**How it showed.** After two large transactions and FLUSHALL, a cluster without keys refused writes until every node restarted.

**Cause.** A transaction of any size was admitted while the reserve was free. Its checkpoint did not fit, and kept its cut, so it still had to write the deleted values.

**Fix.** A write of 1 MiB or more needs room for its log and its checkpoint, once for each copy on the node. A checkpoint that lacks space moves its cut to the applied address,
and omits dropped slots and superseded records of 256 bytes or more. A replica applies further records meanwhile, so that the deletion reaches it.

**Test.** `DiskReserveScenario.TransactionIsRefusedUnlessItsLogAndCheckpointFit` and `CheckpointWithoutSpaceOmitsWhatIsDeletedMeanwhile`.

**Cost.** Large writes are refused earlier on nodes with many copies, and such a refusal causes no handover. A queued memtable still writes the members of a collection that DEL has deleted.
