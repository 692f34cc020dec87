# Bug 39: a flipped bit in a block index closed the copy

**Found by.** Described in this journal, and reproduced by an independent tester (model), stress.

**Symptom.** One flipped bit per copy in the block index of a range file kept the whole shard from starting.

**Cause.** The repair of a run needs its index, so a wrong index checksum failed the opening.

**Fix.** The loader searches the damaged 64 KiB chunk for the bit that restores its checksum, verifies the
index again, and reports the file for rewriting.

**Rejected.** Searching with the checksum of the index: that is quadratic in its size, which can reach
hundreds of KiB. Rebuilding the index from the blocks: they have no framing without it.

Several wrong bytes, a bad sector or a damaged directory still closed the copy. A [salted file](salted-files.md) has each index and its
directory twice, and the load takes the intact instance. Value segments with up to 128 sections had the same fault.

**Test.** `RecoveryDamageScenario.FlippedBitInABlockIndexIsCorrected`, `IndexDamageScenario.RestartClosesNoCopy`,
`RangeIndexDamageScenario.DamagedInnerIndexClosesNoCopy`.

**Unsalted range indexes.** The guess that blocks have no framing without their index was wrong. A block ends with its entry count, and only one start fits its
directory and its checksum, so a walk backwards from the index finds each block. `RebuildGroupIndex` encodes the index again, and accepts it only if it restores
the checksums of its chunks. A salvage uses that too, and the correction of one bit. With two wrong bytes in each index of one set in the archive of 0.3.0, it
lost that set, and now loses nothing. `FirstStartScenario.WrongBytesInARangeIndexCloseNoCopy` and `IndexRebuilderTest.*` test it.

**Remaining.** That needs every block of the group, and the collection ids, which seed the blocks' checksums and are only in the index. A bad sector usually takes
both. A value index has tombstones and expiries that no record has, and a directory has the chunk checksums that every other proof uses. So those still close the copy:
a file of version 0.3 has one instance until the scrubber rewrites it. `damage_in_files_of_older_release.py index` in
`tests/known_bugs/cases` shows it. Damage in both instances replaces the copy.
