# Bug 114: status omits cannot seal

Found by an independent tester (model), simulator seeds. Open; no fix has been tried.

**How it shows.** After a silent loss of two copies, `status` says "catching up", and `/ready` is 200.

**Cause, from the tester's report.** A replica never closes a silent log stream.

**Test.** `tests/known_bugs/cases/status_omits_cannot_seal.py`, an expected failure.
