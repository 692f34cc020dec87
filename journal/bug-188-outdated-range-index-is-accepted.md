# Bug 188: a copy accepted the range index of a lost write

**Found by.** Independent tester (model), damage and recovery.

**Symptom.** A hash was deleted and written again. The 4 KiB with the new run's group index held those of the old run. After a restart the
copy served the hash without fields. Version 0.3.0 does the same.

**Cause.** Current blocks fail their checksums under an outdated index. `InspectChunk` took any failing block before the index's first 4 KiB
as the explanation of the wrong chunk checksum.

**Fix.** If a block of the chunk fails, the index is accepted only if the block across the start of its first 4 KiB matches it, and so does one
that ends earlier, where the chunk has such blocks. A block also matches after the correction of one byte. Otherwise the copy is replaced.

The first start after an upgrade made the same mistake for value indexes: a valid record of another key counted as damage. It now rejects
the index.

**Failed attempt.** Requiring only the block across that boundary still failed the test.

**Test.** `LostWriteTest.OutdatedRangeIndexIsNotLoaded`, `KeyIndexTest.IndexOfOtherKeysIsRejectedWithoutIndexChecksum`.

**Cost.** More kinds of damage close a copy that restarts before the scrubber finds them: see bug 183.

**Limits.** These rules now apply only to unsalted files at the first start after an upgrade, or in an import: see bugs 183 and 206. There an outdated
range index of the same collection passes if the tested blocks match it and another block of the chunk does not. An outdated value index
passes if a record fails its checksum and no valid one has another key.
