# Bug 83: sync defers compaction beyond cap

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** A lease can take six times the cap while it reports 0 bytes.

**Cause, from the tester's report.** Compaction skips leased files, whose garbage stays in the current checkpoint and is not charged.

**Test.** `tests/known_bugs/cases/sync_defers_compaction_beyond_cap.py`, an expected failure.
