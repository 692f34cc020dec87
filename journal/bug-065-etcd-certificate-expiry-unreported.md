# Bug 65: etcd certificate expiry unreported

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** After etcd's certificate expires no failover works, and `status` says healthy.

**Cause, from the tester's report.** The health check uses an old connection.

**Test.** `tests/known_bugs/cases/etcd_certificate_expiry_unreported.py`, an expected failure.
