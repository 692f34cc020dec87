# Bug 53: a voter stayed uncounted after etcd refused its demotion

- **Found by** two independent testers (models), history and replication.
- **Symptom.** Under etcd's NOSPACE alarm, one replica was away and returned. When the other failed later, the shard stopped.
- **Cause.** A voter is uncounted before the swap that demotes it, and counted again only after a conflict or a later successful swap.
- **Fix.** Each membership change starts with `ProbeEtcdWrite`, so nothing is uncounted while etcd refuses writes.
- **Rejected** (reasoned). Counting the voter again after a refusal loses writes: etcd can apply a transaction and still answer NOSPACE.
  `ConfirmRecords` could prove the old revision, but a full etcd may refuse it too.
- **Remaining.** If etcd starts failing between the probe and the swap, the outcome is unknown, and that voter stays uncounted until etcd accepts a write.
- **Model.** The counting is unchanged.
- **Test.** `VoterChangeScenario.VoterStaysCountedIfEtcdRefusesItsDemotion`.
- **Cost.** One more etcd transaction per membership change. It creates no revision.
