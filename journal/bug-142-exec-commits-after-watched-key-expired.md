# Bug 142: exec commits after watched key expired

Found by an independent tester (model), clients and commands. Open; no fix has been tried.

**How it shows.** A long transaction can take effect after a key that it watched or read was reported as expired.

**Cause, from the tester's report.** The deadline is compared with the transaction's start, and the reply that reports the expiry does not wait for it.

**Test.** `tests/known_bugs/cases/exec_commits_after_watched_key_expired.py`, an expected failure.
