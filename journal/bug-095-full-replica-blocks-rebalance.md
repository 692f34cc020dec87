# Bug 95: full replica blocks rebalance

Found by an independent tester (model), replication. Fixed.

**How it showed.** With one full node, `rebalance` started no copy move.

**Cause.** Its demoted replicas counted as a running repair, and their shards as unsettled, although they cannot catch up.

**Fix.** They count as no repair. The plan first moves each of them to the node with the fewest copies, and such a move may start while the
other copies are voters. A shard whose demoted copy has no destination gets no move, because none could finish.

**Test.** `BalancingTest.RebalanceMovesTheDemotedCopiesOfAFullNode`, which failed before the change.

**Cost.** The full node may end with fewer copies than the others.
