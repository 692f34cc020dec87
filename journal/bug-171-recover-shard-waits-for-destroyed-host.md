# Bug 171: `recover-shard` waited for a destroyed host

Found by an independent tester (model), core. Fixed.

**How it showed.** On two hosts, `recover-shard --wait` synced the second node of the surviving host and never returned.

**Cause.** Without a spare node the destroyed one stays in the placement, and since the fix of bug 31 an election waits for a holder on each
placed host.

**Fix.** Both recovery commands record the absent nodes in `recoveries/ID`. The election that ends the recovery's epoch does not count their
hosts.

**Rejected.** Dropping the host rule in that epoch would commit on one host although another is running. Removing the node from the
placement would leave the shard with two copies for good.

**Test.** `AcceptedLossScenario.RecoveredShardDoesNotWaitForItsDestroyedHost`, which failed before the change.

**Cost.** The recovered shard commits on one host until another has a voter.
