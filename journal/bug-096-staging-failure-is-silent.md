# Bug 96: staging failure is silent

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** A migration or `restore` hangs at 100% if one replica lacks space.

**Cause, from the tester's report.** Staging is retried for ever, and its error is logged only at debug level.

**Test.** `tests/known_bugs/cases/staging_failure_is_silent.py`, an expected failure.
