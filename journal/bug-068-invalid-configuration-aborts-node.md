# Bug 68: invalid configuration aborts node

Found by an independent tester (model), guards. Open; no fix has been tried.

**How it shows.** A mistyped bracket in the configuration file and SIGHUP abort the node.

**Cause, from the tester's report.** The TOML library asserts on that input.

**Test.** `tests/known_bugs/cases/invalid_configuration_aborts_node.py`, an expected failure.
