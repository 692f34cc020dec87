# Bug 120: exempt commands exceed member limit

Found by an independent tester (model), commands. Open; no fix has been tried.

**How it shows.** COPY, RESTORE and *STORE count against the limit on changed members.

**Cause, from the tester's report.** Only runs of 32 KiB are spilled, and each remainder is counted.

**Test.** `tests/known_bugs/cases/exempt_commands_exceed_member_limit.py`, an expected failure.
