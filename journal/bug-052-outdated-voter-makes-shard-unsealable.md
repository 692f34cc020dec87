# Bug 52: outdated voter makes shard unsealable

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** An outdated voter can replace itself during an election, and the shard then never seals.

**Cause, from the tester's report.** It retires its copy after 6 s, and its seal reply lives only in that election.

**Test.** `tests/known_bugs/cases/outdated_voter_makes_shard_unsealable.py`, an expected failure.
