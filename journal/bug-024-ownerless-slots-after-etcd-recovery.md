# Bug 24: slots had no owner after `recover-etcd --accept-data-loss`

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** The surviving copy had missed a migration into its shard. The slots answered CLUSTERDOWN for ever, and every backup failed.

**Cause.** The recovery discarded the saved claims, because they may be outdated. No shard then knew that it should have those slots.

**Fix.** They are kept as `saved_claims`, which route nothing. Every primary publishes its route after a recovery, even an empty one. Once
all have, a shard adopts those of its saved slots that nobody claims. A source claims its slots until the target does, so the published
routes have no other gap. Each slot has one highest saved generation, so only one shard adopts it. A shard that still has the slots'
import waits for this before it asks the source, which has forgotten the handoff and would make it drop the data. A shard without any
exported copy restarts empty, and adopts its slots in the same way.

**Rejected.**

- Restoring the claims as routes: a shard adopts a slot that has moved on, acknowledges writes, and drops them when the owner publishes.
- Letting one shard take all unclaimed slots needs a lock, and ignores the shard that may still hold their import.

**Test.** `LostHandoffScenario.RebuiltEtcdGivesALostImportAnOwnerAndResyncsReturningNodes`, `RebuiltEtcdKeepsTheImportedKeysOfALostActivation`
and `RebuiltEtcdRestartsAShardWithoutAnyCopyEmpty`.

**Cost.** An optional field in etcd. Such slots stay unavailable until every shard has had a primary.
