# Bug 207: `salvage` lost a hash after one lost write, despite intact inputs

**Found by.** Independent tester (model), space and damage.

**Symptom.** The first input had the range index of an older run. `salvage` reported the hash as lost, although two other inputs were intact.

**Cause.** It accepted any index beside visible damage. The outdated one had no blocks of the hash, so nothing was missing, and it read no other input.
An outdated value index made it omit keys in the same way, without any report.

**Fix.** An unsalted range index in a wrong chunk is a gap, until no input has intact data. An unsalted value index in a wrong chunk must equal the
index copy, or match the file's tag. In a [salted file](salted-files.md) both fail their own checksums.

**Wrong guess.** The first test passed without the fix, because a run with a single slot is checked against its tag.

**Test.** `LostWriteTest.SalvageDoesNotTrustAnOutdatedRangeIndex` and `SalvageDoesNotTrustAnOutdatedValueIndex`.

**Limits.** An outdated value index passes in a checkpoint of version 0.3 if the file has no index copy, or if the copy is outdated too.
