# Bug 529: a voter that has not applied its log wins the election

Found by an independent tester (model), core. Open; no fix has been attempted.

**How it shows.** A voter has stored the whole log but not applied it, and the primary is killed.
That voter wins, and the shard is down during its replay: 5 to 7 s for 80 MB of ZADDs, against 0.3
s. If [bug 453](bug-453-repair-deadlocks-lagging-replica.md) has stopped its applier, the shard
stays down until `pinkv failover`, although the third copy is current. Nothing is lost. The test has
this second case, because the short outage stayed under 3 s in all six later runs.

**Suspected cause,** from reading. `ComputeCandidacyDelay` considers the unapplied log only for a
candidate that is not placed. Nothing deposes a primary whose replay makes no progress, and a voter
keeps its vote with any backlog.

**Proposed fix.** Delaying every candidate with a large backlog, and handing over from a replaying
primary to a current voter.

**Tempting, but wrong** (reasoned). Refusing such a candidate would stop a shard that has no other.

**Test.** `tests/known_bugs/cases/deadlocked_voter_becomes_primary.py`, an expected failure that may
miss, because it depends on timing or load.
