# Bug 228: a shard without slots on 0.3.0 kept a recovered shard down

Found by an independent tester (model), recovery and pacing. A regression from the fix of [bug 180](bug-180-unpublished-activation-erases-writes-after-recovery.md), never released.

**How it showed.** After `recover-etcd --accept-data-loss` during an upgrade, every shard had a primary, but the recovered one kept answering `TRYAGAIN`.

**Cause.** It waited until every shard with a voter had published its route. A primary of 0.3.0 publishes none if it has no slots.

**Fix.** It asks the primary of each unpublished shard whether it owns or is handing off any slot, with a request that 0.3.0 has. "None" counts as an empty route.
Shards cannot wait for each other: one with slots is still only awaited until it publishes.

**Test.** `AcceptedLossScenario.RecoveredShardAsksAShardThatPublishesNoRoute`.

**Cost.** One request to each unpublished shard per retry. No format or protocol changes.
