# Bug 76: script declared keys depose primary

Found by an independent tester (model), guards. Open; no fix has been tried.

**How it shows.** A script with very many keys deposes its primary.

**Cause, from the tester's report.** Each key is searched linearly, all in one step.

**Test.** `tests/known_bugs/cases/script_declared_keys_depose_primary.py`, an expected failure.
