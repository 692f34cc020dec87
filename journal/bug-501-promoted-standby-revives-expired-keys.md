# Bug 501: a promoted standby revived keys that had expired during a clock jump

Found by an independent tester (model), clocks. Fixed for a standby of an ordinary cluster.

**How it showed.** The source's clocks jumped a day ahead and returned. It was lost before its sweep had
deleted the expired keys. On the promoted standby, 72 to 84% of them existed again.

**Cause.** The standby knew only the logged deletions, and judged the other keys by its own clock.

**Fix.** The standby adds a floor of its own where the source's time for a slot goes back: at a
correction, and at a handoff to a shard with an earlier time. It does so in order with the slot's
transactions, so its own generations separate the earlier keys from the later writes. The source's
generations therefore need not be carried, which was the first plan. A source may also be lost while
it is still ahead, so each primary adopts the last time of each slot just before it opens them.

**Rejected.** A floor whenever the source leads would use up the 2^19 generations in 36 hours. One time
for all slots of a source shard would expire the later writes of a slot that has passed the correction.

**Cost.** Two commits for each correction. The floors stay in the manifest until the promotion.

**Remainder,** from reading. A standby of a standby does not learn its source's adopted floors from the
log, and `export --finish` does not apply floors to its target.

**Test.** `SourceRulesScenario.PromotionRevivesNoKeyThatAClockJumpHasExpired`. The handoff has none.
