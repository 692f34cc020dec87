# Bug 161: replaced exporter withholds log tail

Found by an independent tester (model), replication and migrations. Open; no fix has been tried.

**How it shows.** A migration starts again if the node that exports it is being replaced.

**Cause, from the tester's report.** The exporter defers applying its log, and sends only applied records.

**Test.** `tests/known_bugs/cases/replaced_exporter_withholds_log_tail.py`, an expected failure.
