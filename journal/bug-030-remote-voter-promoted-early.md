# Bug 30: the only remote voter was promoted without every acknowledged write

- **Found by** an independent tester (model), replication.
- **Symptom.** Two copies shared a host, which was destroyed right after the third copy's promotion.
  `recover-shard` then lost up to 500 ms of acknowledged writes.
- **Cause.** A lag of 500 ms counts as caught up, and commits waited for the remote copy only after
  the swap. Likewise, a demotion waited for any remaining voter, even one on the primary's host.
- **Fix.** Before a swap that adds the first remote voter or removes one, the next record's remote
  voters become the primary's pending remote voters. Commits wait for one of them, and the swap waits
  until one has the commit address. After a conflict or an unknown outcome they stay pending until
  the record has been rewritten. Also, the only remote voter's stream is no longer paused for a full
  disk because a local voter has space; that part has no test.
- **Rejected** (reasoned). Counting the learner early commits on a copy that no seal asks. Waiting
  for the current record's remote voters lets the departing voter satisfy or block the wait.
- **Model.** The counted voters are unchanged and commits are only delayed, so
  `reconfiguration.pml` is unchanged.
- **Tests.** `HostScenario.FirstRemoteVoterHasEveryCommitAtItsPromotion` and
  `VoterChangeScenario.FirstRemoteVoterBehindASlowLinkHasEveryCommit`. Both fail with the mutation
  `promote-lagging-remote-voter.patch`.
- **Real processes.** The first script demoted the only remote voter, which the fix of bug 31 rules
  out, so writes stop at its pause. Its replacement moves the first copy off a shared host over a
  slow link. In one run each, 0.3.0 lost 20 acknowledged writes and this version none.
- **Leads that need no change** (reasoned).
  - A stalled pending remote voter blocks commits for at most 1 s per attempt. After an unknown
    outcome it blocks them until etcd answers, because it may be the only remote voter.
  - A second remote voter may lag at its promotion. The first has every commit, and leaves only
    once a remaining one has the commit address.
  - A partition between the only two hosts stops writes until it ends or the operator drains one.
    That is the decision of bug 31.
- **Cost.** Writes wait for the learner's lag, at most 1 s per attempt.
