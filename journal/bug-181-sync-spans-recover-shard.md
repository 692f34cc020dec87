# Bug 181: a copy that was syncing during `recover-shard` stayed stuck

Found by an independent tester (model), core. Fixed.

**How it showed.** The copy logged `truncation at address A would remove records committed through B` for ever, also after a restart. If it
was the only other node, the shard stayed down.

**Cause.** The check for an abandoned history applied only to complete copies. A seeding copy tried to truncate instead, which the store
refuses below the commit address.

**Fix.** A seeding copy whose log predates the recovery and is not continued is closed like a complete one. The node syncs a new copy, and
keeps the old log for a salvage.

**Rejected.** Resetting it in place would discard a log that may hold the last instance of abandoned writes.

**Test.** `AcceptedLossScenario.CopyThatWasSyncingTheAbandonedHistoryStartsAgain`.

**Cost.** The sync starts from zero, and the old directory stays until the operator deletes it.
