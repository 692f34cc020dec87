# Bug 92: migration frees no space

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** Moving a part of the slots off a full shard frees no space.

**Cause, from the tester's report.** Compaction tolerates garbage of half the live bytes, whatever the free space.

**Test.** `tests/known_bugs/cases/migration_frees_no_space.py`, an expected failure.
