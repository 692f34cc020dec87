# Bug 262: a salvage omitted the slots of an unfinished handoff

Found by a developer (model), from a lead. Fixed.

**How it showed.** A copy was stopped while it waited, after `recover-etcd`, for another shard to publish its slots. `pinkv salvage` printed
`Salvaged 0 keys of shard 0 (slots ) ... Nothing up to that address is lost`, although the copy had 1,000 keys. The runbook then deletes the copy.
In an ordinary migration, the slots were in the salvage of neither shard between the source's handoff and the target's activation.

**Cause.** The backup, the key count and the loss report covered only the owned slots. `recover-shard` kept the other slots, but logged no loss in them.

**Fix.** They also cover handed-off slots and a prepared import. The command names those slots, because another shard may have later writes to them.
A restore into the same cluster skips them if the handoff has taken place, as it does for any migrated slot.

**Rejected.** Including an import that is not prepared: at that log address its source certainly owns the slots.

**Test.** `LostHandoffScenario.SalvageHasTheSlotsOfAnUncertainHandoff` and `SalvagesOfBothShardsHaveTheSlotOfAnUnfinishedHandoff`.

**Cost.** The salvages of two shards can overlap even if they were stopped together.
