# Bug 155: salvage ignores intact indexes

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** One flipped bit in a file's footer makes `salvage` revive deleted keys or drop a collection.

**Cause, from the tester's report.** Any error discards the file's directory, although the manifest has its checksum.

**Test.** `tests/known_bugs/cases/salvage_ignores_intact_indexes.py`, an expected failure.
