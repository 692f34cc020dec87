# Bug 189: `salvage` took an old value from a lost write

**Found by.** Independent tester (model), damage and recovery.

**Symptom.** On one input, the first block of a value segment had the content of an older segment. `salvage` wrote the old value and
reported nothing, although its other input was intact.

**Cause.** It verified only the checksums of records and blocks, which are not bound to their file (bug 4).

**Fix.** `ChunkVerifier` checks the chunks of each record, block and value index. Records and members come from intact chunks of any input
first. A wrong chunk is used only after that, and only if a damaged record or block explains its checksum.

**Failed attempt.** Reporting every wrong chunk listed the same damage twice.

**Test.** `SalvageScenario.AnotherCopyReplacesTheRecordOfALostWrite`. No test has an outdated range block.

**Cost.** Not timed. Data is read twice, and members in wrong chunks once more.

**Limits.** In an [unsalted](salted-files.md) file, outdated data passes if its chunk also has visible damage and no input has intact chunks for it.
Bug 207 covers indexes.
Bug 218 covers members. Index copies and files without a directory have no chunk checksums.
