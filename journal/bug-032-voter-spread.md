# Bug 32: a replacement reduced the spread of the voters

- **Found by** an independent tester (model), replication.
- **Symptom.** After two concurrent replacements the voters were on two hosts or zones, and one crash stopped the shard.
- **Cause.** `PlanMembershipChange` removed the first replaced copy once three healthy voters remained, wherever they were.
- **Fix.** A replaced copy stays while the other healthy voters span fewer hosts or zones than both the placement and the voters with it.
  The same test decides whether a replaced primary is surplus. Demotions ignore it, because a failing voter adds no redundancy.
- **Model.** The rule only disables steps, so `reconfiguration.pml` is unchanged.
- **Test.** `ZoneReplacementScenario.ConcurrentReplacementsKeepThreeZones`.
- **Cost.** None measured: another copy is removed instead.
