# Bug 63: expired certificate keeps primary

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** A primary with an expired certificate keeps its role.

**Cause, from the tester's report.** Its old streams stay open, and a takeover needs a new connection.

**Test.** `tests/known_bugs/cases/expired_certificate_keeps_primary.py`, an expected failure.
