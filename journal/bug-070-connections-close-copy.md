# Bug 70: connections close copy

Found by an independent tester (model), storage. Open; no fix has been tried.

**How it shows.** Idle connections can take all descriptors, which closes the primary's copy.

**Cause, from the tester's report.** Files are limited to half of the descriptors, but sockets are not limited.

**Test.** `tests/known_bugs/cases/connections_close_copy.py`, an expected failure.
