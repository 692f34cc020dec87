# Bug 49: verify blocks syncs from sole voter

Found by an independent tester (model), simulator seeds. Open; no fix has been tried.

**How it shows.** With one working voter, `verify` blocks every later sync.

**Cause, from the tester's report.** Checkpoints wait for the digest record, which cannot commit.

**Test.** `tests/known_bugs/cases/verify_blocks_syncs_from_sole_voter.py`, an expected failure.
