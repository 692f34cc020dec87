# Bug 50: `verify` stops the replicas' appliers

Found by an independent tester (model), scale.

**How it showed.** `verify` failed on a healthy shard, and a failover during it took 17 s instead of 0.4 s.

**Cause.** A replica's applier waited at the digest record until its running checkpoint ended.

**Fix.** The applier never waits: it skips the digest, and `verify` starts again, up to five times. So that this is rare, `verify` first sends
`PREPARE-DIGEST` until no copy runs a checkpoint; see [content digests](content-digest.md). A node of 0.3.0 refuses that command, which is ignored.

**Rejected, by reasoning.** Skipping alone need not converge under load. Waiting only until an election or a read needs the applier would
skip the digest whenever clients read from replicas.

**Test.** `VerificationScenario.SucceedsIfReplicasRunSlowCheckpoints` and `DigestRecordDoesNotStopAReplicaThatRunsACheckpoint` fail without the fix.

**Cost.** `verify` waits for the slowest copy's checkpoint, and 8 s longer for a copy that does not answer. If checkpoints limit the write rate, it
can hold them up for about a second per round, and can fail with "it was writing another checkpoint".
