# Bug 11: one FLUSHALL emptied a serving shard 30 times

Found by an independent tester (model), retries. Fixed.

**How it showed.** etcd paused while one slot was handed to a new shard. A counter in another slot restarted every 100 ms until etcd returned.

**Cause.** The outdated route sent each round to the slot's former owner, and the request meant "all of your slots".

**Fix.** `PrepareFlushRequest` names the slots, and the primary checks at the append that it still owns them. The seed gives each remaining
slot to one shard at a time, and never again once it is committed. See [bug 10](bug-010-seed-flush-runs-again.md).

**Rejected.** Sending all remaining slots to every shard needs no route, but a slot that migrates within one round is flushed by both owners.

**Test.** `SeedFlushScenario.OutdatedRouteOfOneSlotRepeatsNoOtherSlot`. Its first version counted one deletion on the old code too: the target had
other slots, so the first round reached it anyway. The target now starts without slots.

**Cost.** None beyond bug 10's. The command still waits for the route.
