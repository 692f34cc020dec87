# Bug 153: backup replaces last intact value

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** A backup of a shard with lost data reports success, and replaces the backup that still had that data.

**Cause, from the tester's report.** Reading back checks only chunk checksums, which loss markers pass.

**Test.** `tests/known_bugs/cases/backup_replaces_last_intact_value.py`, an expected failure.
