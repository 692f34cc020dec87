# Bug 49: one `verify` blocks every later sync

Found by an independent tester (model), simulator seeds (seed 9110362).

**How it showed.** With one working voter, both syncs stayed at 0 bytes after a `verify`, and the shard stayed down.

**Cause.** The primary began no checkpoint until its digest record was applied. That record needed a second voter, whose sync needed a checkpoint.

**Fix.** A checkpoint that someone waits for is never postponed, and any other for at most 10 s. If one is running at the record, the digest is
skipped and `verify` starts again.

**Test.** `VerificationScenario.UncommittedDigestRecordDelaysNoCheckpointForASync` fails without the fix. The seed passes.

**Cost.** A sync that starts at that moment costs `verify` a round.
