# Bug 123: long commands

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** A long read on a replica holds up its other reads, and a large range removal holds its key for up to 28 s.

**Cause, from the tester's report.** The applier waits for the reader, and later reads wait for the applier.

**Test.** `tests/known_bugs/cases/long_commands.py`, an expected failure.
