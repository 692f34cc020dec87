# Bug 52: an outdated voter made the shard unsealable

- **Found by** an independent tester (model), replication.
- **Symptom.** After the primary's loss, a voter that needed a full sync replaced its copy and paused. Every later election reported `cannot seal`.
- **Cause.** The old copy's seal reply existed only in the running election, which ended after 2 s without an acknowledgement.
- **Fix.** A sealed candidate waits for a holder as long as its reservation is the newest and its disk works. It grants polls while nobody acknowledges, so it blocks no rival.
  The outdated voter does not run for election, and its refusal starts again in each epoch, so it replaces itself only for a candidate that holds its seal.
- **Rejected** (reasoned). Caching the seal for a retry loses writes: others can commit in an epoch between the two reservations.
  Waiting only while a voter is superseded misses a pause before it registers again.
- **Remaining.** If the candidate restarts before the sync ends, the shard needs the old primary or `recover-shard`.
- **Model.** It has no timeouts, so it is unchanged.
- **Test.** `VoterChangeScenario.ElectionSurvivesAPauseOfAVoterThatReplacesItself`.
- **Cost.** A candidate without a second copy reports `waiting for a second voter` instead of a failed election.
