# Bug 525: after a recovery, a standby never reloaded some slots, and took writes on them

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** `recover-shard` used a copy that had missed a migration. The standby stayed `loading`.
After the advised `accept-loss`, the source's key read as absent, and SET was acknowledged.

**Cause.** A recovery adopts such slots as lost ones, without a source session, so neither the loader
nor the check of writes applied to them.

**Fix.** A primary with lost slots that follow nothing asks the other shards for their sessions. If the
latest one is a standby that has ended nowhere, it gives it to those slots, and the loader takes over.
It acts only on lost slots, because a wrong guess about any other would replace live keys.

**Cost.** One request to each shard when a primary finds lost slots, repeated each second while one does
not answer.

**Remainder,** from reading. An `accept-loss` before that answer, or a surviving copy from before
`standby start`, still leaves slots without a session. `standby start --replace` repairs them.

**Test.** `SourceRulesScenario.StandbyLoadsTheSlotsOfAMigrationThatItsRecoveryHasLost`.
