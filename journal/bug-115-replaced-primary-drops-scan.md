# Bug 115: replaced primary drops scan

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** During `replace-node`, SCAN and the requests behind it can get no reply.

**Cause, from the tester's report.** The removed copy closes while the request waits for a role.

**Test.** `tests/known_bugs/cases/replaced_primary_drops_scan.py`, an expected failure.
