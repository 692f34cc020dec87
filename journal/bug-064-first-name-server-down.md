# Bug 64: first name server down

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** One silent name server of two prevents every failover.

**Cause, from the tester's report.** Each connection resolves again within a short timeout, and discards a late answer.

**Test.** `tests/known_bugs/cases/first_name_server_down.py`, an expected failure.
