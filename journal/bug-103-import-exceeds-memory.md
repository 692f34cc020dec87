# Bug 103: import exceeds memory

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** A migration or `restore` can take all three copies far beyond `memory`.

**Cause, from the tester's report.** Imports are loaded without a memory check.

**Test.** `tests/known_bugs/cases/import_exceeds_memory.py`, an expected failure.
