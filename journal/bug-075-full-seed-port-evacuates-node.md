# Bug 75: full seed port evacuates node

Found by an independent tester (model), guards. Open; no fix has been tried.

**How it shows.** 10,000 idle clients on a seed port get a healthy node evacuated.

**Cause, from the tester's report.** Probes count against the client limit.

**Test.** `tests/known_bugs/cases/full_seed_port_evacuates_node.py`, an expected failure.
