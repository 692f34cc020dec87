# Bug 7: the failover hint fails the last read of a pipeline

**Found by** an independent tester (model), commands. After another shard's failover, ioredis 5.9 returned `MOVED` to the application for the last read of a pipeline on a healthy shard.

**Cause.** The hint took a batch of one request for a lone read, but one input is split into batches of 32 requests.

**Fix, test and cost.** Those of [bug 6](bug-006-failover-hint-reorders-requests.md): the hints are removed. Hinting only the first request of an input would have ended this bug, but not that one.

**Without the fix.** With the hints restored, the last of 33 reads gets a wrong reply in
`TopologyReplyScenario.HealthyShardAnswersAWholePipelineAfterAnotherPrimaryHasFrozen`, which was added because the test of bug 6 sends no
pipeline.
