# Bug 67: bind name blocks loop

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** With a host name in `bind`, a slow name server deposes primaries.

**Cause, from the tester's report.** The name is resolved on the event loop whenever a copy opens.

**Test.** `tests/known_bugs/cases/bind_name_blocks_loop.py`, an expected failure.
