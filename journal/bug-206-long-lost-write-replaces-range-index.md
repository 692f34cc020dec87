# Bug 206: a lost write of 8 KiB or more replaced a range index

**Found by.** Independent tester (model), space and damage.

**Symptom.** A hash was deleted and written again. The 16 KiB that end with the new run's index kept the old run's bytes. After a restart the
copy served the hash without fields, and HINCRBY spread that. Version 0.3.0 does the same.

**Cause.** The fix of bug 188 took the blocks just before the index as evidence. In a longer lost write they are outdated too, and match it.

**Fix.** The run's tag (bug 183) and the [salt](salted-files.md) each reject the index. Without either, the chunk's first block, or the one before
it, must match the index as well.

**Test.** `OutdatedIndexTest.*`, and `LostWriteTest.OutdatedRangeIndexIsNotLoaded` with 8 KiB.

**Cost.** Without a tag or a salt, several wrong bytes in the first block of a section of up to 64 KiB close the copy.
