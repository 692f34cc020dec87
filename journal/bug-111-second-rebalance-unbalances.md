# Bug 111: second rebalance unbalances

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** A second `rebalance` unbalances the cluster.

**Cause, from the tester's report.** Weights come from the last checkpoint, in which imported slots are missing.

**Test.** `tests/known_bugs/cases/second_rebalance_unbalances.py`, an expected failure.
