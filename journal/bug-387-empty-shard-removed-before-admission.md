# Bug 387: an empty shard removed itself before the planner admitted the removal

Found by simulator seed 71,007,782. Fixed. It lost no data.

**How it showed.** Concurrent requests removed all three shards of a cluster. The removal of the last
shard with slots then ran for ever, with no shard to take them.

**Cause.** Of concurrent removals, the planner fails the one that would leave no shard. But the primary of
a shard without slots deleted the shard as soon as it saw an unfinished removal, also a queued one.

**Fix.** The primary waits until the removal is running.

**Test.** `ReshardingScenario.EmptyShardStaysUntilItsRemovalIsAdmitted`.
