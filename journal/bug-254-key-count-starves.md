# Bug 254: DBSIZE fails while scripts overlap on a slot whose keys expire

**Found by** an independent tester (model), time and replies. It is a regression of the fix of bug 241, which stays because that bug was a wrong answer.

**Symptom.** Two clients repeated a script of 0.2 s, each on a key of its own, while up to 200 other keys of that slot expired per second. DBSIZE got `TRYAGAIN`
after 8 s in 4 of 4 calls, on the primary and on replicas. With eight clients and scripts of 36 ms, one call failed and one took 3.9 s. Version 0.3.0 answers at once.

**Cause.** Each attempt of `CountLiveKeys` takes a new time, so it meets the hold of a script that has started since the previous attempt.

**Fix.** Open; none was tried. Untested ideas: wait only for scripts that can use an expired key, or delay new scripts of the slot while a count waits.

**Test.** `tests/known_bugs/cases/key_count_starves.py`, an expected failure.
