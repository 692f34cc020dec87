# Bug 134: check accepts expired etcd certificate

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** `--check` accepts an expired etcd client certificate.

**Cause, from the tester's report.** That certificate's validity is not checked.

**Test.** `tests/known_bugs/cases/check_accepts_expired_etcd_certificate.py`, an expected failure.
