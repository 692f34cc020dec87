# Bug 155: salvage ignores intact indexes

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** One flipped bit in a file's footer made `salvage` revive deleted keys or drop a collection.

**Cause.** Any error discarded the file's directory, although the manifest has its checksum.

**Fix.** The salvage ignores the footer and looks for the directory at each block boundary near the file's end. If the footer is intact
instead, it tries each single bit of the directory. The manifest's checksum proves either result.

**Test.** `SalvageScenario.FlippedBitInAFooterOrADirectoryLosesNothing`, which failed before the change.
`FindsTheRecordsOfAFileWithoutADirectory` had relied on the bug, and now makes the whole last block unreadable.

**Cost.** The search for a bit takes time quadratic in the directory's size, only for a damaged file.
