# Bug 72: pipeline burst deposes primary

Found by an independent tester (model), guards. Open; no fix has been tried.

**How it shows.** A burst of pipelines deposes the primary and doubles its memory.

**Cause, from the tester's report.** One turn reads up to 512 KiB from each of 4,096 sockets, uncharged.

**Test.** `tests/known_bugs/cases/pipeline_burst_deposes_primary.py`, an expected failure.
