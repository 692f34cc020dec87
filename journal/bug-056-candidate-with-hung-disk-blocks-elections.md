# Bug 56: a candidate with a hung disk blocked every election

- **Found by** an independent tester (model), replication.
- **Symptom.** A replica's disk hung and the primary paused for 1 s. The two healthy copies never served again.
- **Cause.** The blocked replica read no heartbeats, so it ran first. It sealed the others, waited for its own log without a timeout, and vetoed meanwhile.
- **Fix.** A log is stalled once it has had unsynced bytes or a pending truncation for 1 s without progress. Such a copy does not run, and gives up sealing and log recovery.
  It also keeps reading its stream (bug 57).
- **Rejected** (reasoned). A fixed timeout on the recovery would end every election that has to fetch a large import.
- **Tests.** `HungDiskScenario.ShardServesWithItsOtherTwoVoters`, which uses the simulator's new `kHungDisk` fault. Random seeds do not draw that fault, so their plans are unchanged.
  `CandidateWhoseDiskHangsGivesWay` passed before the fix too.
- **Cost.** If every disk stalls for over 1 s during an election, the election is repeated.
