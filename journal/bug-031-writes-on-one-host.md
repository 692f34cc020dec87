# Bug 31: with one of two hosts away, writes were acknowledged on one machine

- **Found** in the documents, and reproduced by an independent tester (model), stress.
- **Symptom.** The remote node was paused for 4 s, a write was acknowledged, and the destruction of
  the shared host lost it.
- **Cause.** The primary, or an election, demoted the last remote voter after 1 s. Repair then moved
  its copy to the shared host.
- **Fix.** While the placement spans two hosts, no membership change or activation reduces the voters
  to one (`ReducesVotersToOneHost`). That includes a wiped voter, a dead former primary, a new shard
  and a recovered one. A primary without a connected remote voter does not serve. Repair never reduces
  a placement to one host; `drain-node` and `replace-node` may.
- **Exception.** A shard whose voters are already on one host serves while its first remote copy
  syncs. Otherwise starting a node on a second host would stop all writes for a whole sync.
- **Rejected** (reasoned). Demoting as before and blocking commits by the placement alone: the
  records then cannot tell a demoted remote voter from that first remote copy.
- **Failed attempt.** The first version checked the activated record before the election's own
  demotions, so a handover within the shared host still dropped the remote voter.
- **Tests.** `HostScenario.WritesWaitForTheOnlyRemoteVoter`, `OnlyADrainReducesAShardToOneHost` and
  `NewEpochStartsOnTwoHosts`. The first and last replace tests that required the demotion.
- **Cost.** On two hosts, reads and writes stop while either host is away.

**Without the fix.** With the host rule removed, the first and last test lose the remote voter after 1 s; with the repair's check removed,
the second finds a shard on one host.
