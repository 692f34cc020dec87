# Bug 90: checkpoint without space

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** A cluster that was full can refuse writes until it restarts, even when emptied.

**Cause, from the tester's report.** The checkpoint that would free the space needs space itself.

**Test.** `tests/known_bugs/cases/checkpoint_without_space.py`, an expected failure.
