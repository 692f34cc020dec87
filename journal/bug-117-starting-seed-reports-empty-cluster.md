# Bug 117: starting seed reports empty cluster

Found by an independent tester (model), commands. Open; no fix has been tried.

**How it shows.** A starting node answers CLUSTER SLOTS with an empty list.

**Cause, from the tester's report.** A view that has not been read looks like that of an uninitialized cluster.

**Test.** `tests/known_bugs/cases/starting_seed_reports_empty_cluster.py`, an expected failure.
