# Bug 116: disconnected replica does not redirect

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** A copy without a log stream answers CLUSTERDOWN instead of redirecting.

**Cause, from the tester's report.** It knows no primary while its stream is closed.

**Test.** `tests/known_bugs/cases/disconnected_replica_does_not_redirect.py`, an expected failure.
