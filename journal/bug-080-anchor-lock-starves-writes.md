# Bug 80: anchor lock starves writes

Found by an independent tester (model), commands. Open; no fix has been tried.

**How it shows.** APPEND and COPY starve beside requests of over 8,192 keys.

**Cause, from the tester's report.** Their internal lock is unavailable while any request waits for the slot.

**Test.** `tests/known_bugs/cases/anchor_lock_starves_writes.py`, an expected failure.
