# Bug 35: damage in leased log closed intact voters

**Found by.** Independent testers (model), storage and replication.

**Symptom.** Two voters each had a flipped bit in log that only a stopped replica needed. Both closed as
damaged when it returned, and `recover-shard` chose the stale replica.

**Cause.** `Store::ReadBatches` treated every media error as a failure of the copy, also before the cut.

**Fix.** It asks a peer for the batches, for at most 1 s. Failing that, damage before the published cut raises
the in-memory `first_streamable_address`. A member below it gets a full sync, and a migration lease below it
is revoked. A lease whose file cannot be opened is revoked at startup instead of closing the copy.

**Rejected.** Releasing the damaged segment: it may hold records after the cut. Skipping the batch: a
migration would lose writes. Raising the address to the cut: members that are past the damage would be synced
too.

**Test.** `RetainedDataScenario.DamagedLeasedLogClosesNoCopy`.

**Cost.** A transient read error that no peer covers also causes a full sync of the lagging member.
