# Bug 183: damage in the last block before a range index closes the copy at a restart

Fixed, except for the first start after an upgrade.

**Found by.** Independent tester (model), damage and recovery.

**Symptom.** One flipped bit in a block above 8 KiB, or two wrong bytes in any block, closed the copy at its next start if that block reached
into the first 4 KiB of a group index. With such damage on every copy the shard was down. The fix of bug 4 introduced this.

**Cause.** A lost write of the index damages that block too, and nothing else bound the index to its file. The load therefore accepted the
index only if it could correct the block.

**Fix.** An index of a [salted file](salted-files.md) proves itself. For other files, the run's tag in the checkpoint has a checksum of its
indexes. Version 0.3 only compares tags with each other, so that needs no format level.

**Earlier attempt.** Searching one flipped bit in a large block fixed only that case.

**Test.** `LostWriteTest.WrongBytesBeforeRangeIndexCloseNoCopy` and `FlippedBitInLargeBlockBeforeIndexClosesNoCopy`.

**Still open.** A checkpoint of version 0.3 has no such tag, nor has a partial import of its files. There the damage cannot be told from an
outdated index (bugs 188 and 206), and a closed copy is better than a silent loss. `damage_in_files_of_older_release.py block` in
`tests/known_bugs/cases` shows it.
