# Bug 112: rebalance rejects own plan

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** `rebalance` can reject its own plan with four zones.

**Cause, from the tester's report.** Moves of one shard depend on each other, but each is checked against the current placement.

**Test.** `tests/known_bugs/cases/rebalance_rejects_own_plan.py`, an expected failure.
