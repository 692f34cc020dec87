# Bug 122: expired keys visible

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** A replica shows a key up to 10 ms after its deadline, and DBSIZE counts expired keys.

**Cause, from the tester's report.** A replica judges by the logged time, and the count includes keys that are not deleted yet.

**Test.** `tests/known_bugs/cases/expired_keys_visible.py`, an expected failure.
