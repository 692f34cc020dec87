# Bug 263: a second generation gap blocked the restore of a salvage

Known as the cost of the fix of bug 251, and reproduced by a developer (model). Fixed.

**How it showed.** One shard had no copy since a `recover-etcd`. The runbook for another shard, `salvage`, `recover-shard` and `restore --replace`,
ended with `Skipped slots 0-8191: they have migrated`. All 1,000 keys kept outdated values.

**Cause.** Each recovery raises the generations by a gap while a shard is unpublished. A generation that had a gap already was too high to encode in the next one.

**Fix.** A gap keeps the remainder of such a generation. Bug 251 rejected that, because a handoff gives all of its slots one generation, which could lower
the remainder of one of them. A handoff now exceeds the highest remainder among its slots too, so an equal remainder proves that a slot has not migrated.
Generations from 1,000 on, which a single gap turned into a migration, are encoded as well.

**Rejected.** A list of gaps in the migration state: it needs format level 4, which a recovery cannot wait for.

**Test.** `GenerationGapTest.AnySequenceOfGapsIsDistinguishableFromOneWithAHandoff`.

**Limit.** A source of version 0.3 still takes the highest generation plus 1. The remainders of slots with different generations before their first gap are
1,000 apart, so that its handoffs do not reach an earlier one by a few migrations.
