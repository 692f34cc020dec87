# Bug 94: no handover without inodes

Found by an independent tester (model), storage. Open; no fix has been tried.

**How it shows.** A primary without free inodes refuses writes, and never hands over.

**Cause, from the tester's report.** The handover compares only free bytes.

**Test.** `tests/known_bugs/cases/no_handover_without_inodes.py`, an expected failure.
