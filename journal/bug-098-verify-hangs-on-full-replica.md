# Bug 98: `verify` hangs if a replica's disk fills

Found by an independent tester (model), operator tools.

**How it showed.** `verify` neither ended nor printed anything in 100 s.

**Cause.** The digest waited for a checkpoint that could not be written, and the poll detected only a stopped applier.

**Fix.** The digest fails when its checkpoint runs out of space. A disk that stopped after the record was applied hung `verify` in the same way, so a poll now
ends the round if the node has started no disk operation during its 5 s, and the next round fails if the disk has not resumed. A sync or migration also waited without limit for a checkpoint of a full source.
It now gets an error within 10 s, and tries another copy.

**Test.** `VerificationScenario.FailsIfAReplicaHasNoSpaceForTheCheckpoint` and `FailsIfAReplicaDiskStopsDuringTheDigest` time out without the fix.

**Cost.** A disk that pauses for 5 s costs `verify` a round.
