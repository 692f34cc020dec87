# Bug 24: slots had no owner after `recover-etcd --accept-data-loss`

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** The surviving copy had missed a migration into its shard. The slots answered CLUSTERDOWN for ever, and every backup failed.

**Cause.** The recovery discarded the saved claims, because they may be outdated. No shard then knew that it should have those slots.

**Fix.** They are kept as `saved_claims`, which route nothing. Every primary publishes its route after a recovery, even an empty one. Once
all have, a shard adopts those of its saved slots that nobody claims. A source claims its slots until the target does, so the published
routes have no other gap. Each slot has one highest saved generation, so only one shard adopts it. A shard that still has the slots'
import waits for this before it asks the source, which has forgotten the handoff and would make it drop the data.

**Undone.** The fix first also restarted a shard without any exported copy, as an empty one in epoch 0. An independent tester (model),
recovery, let a missing node return with its disk before the first election: it became the primary of two empty replicas that never got
its data, and `verify` reported a mismatch. Such a shard now stays down, as in 0.3.0, and no orphaned slot is adopted meanwhile.

**Rejected.**

- Restoring the claims as routes: a shard adopts a slot that has moved on, acknowledges writes, and drops them when the owner publishes.
- Letting one shard take all unclaimed slots needs a lock, and ignores the shard that may still hold their import.

**Test.** `LostHandoffScenario.RebuiltEtcdGivesALostImportAnOwnerAndResyncsReturningNodes` and `RebuiltEtcdKeepsTheImportedKeysOfALostActivation`.

**Cost.** An optional field in etcd. Such slots stay unavailable until every shard has had a primary.
