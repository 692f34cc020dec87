# Bug 183: damage in the last block before a range index closes the copy at a restart

Partly fixed.

**Found by.** Independent tester (model), damage and recovery.

**Symptom.** One flipped bit in a block above 8 KiB, or two wrong bytes in any block, closed the copy at its next start if that block reached
into the first 4 KiB of a group index. With such damage on every copy the shard was down. The fix of bug 4 introduced this.

**Cause.** A lost write of the index damages that block too, so the load accepts the index only if it can correct the block. It did not try
that for large blocks.

**Fix.** For a large block, the load searches one flipped bit in the part that overlaps the index's chunk, against the chunk's checksum.

**Test.** `LostWriteScenario.FlippedBitInLargeBlockBeforeIndexClosesNoCopy`.

**Cost.** Not timed. The search computes up to 524,288 checksums of 64 KiB.

**Still open.** Damage that cannot be corrected closes the copy, if it is in that block or in all of the chunk's blocks before it. The load
cannot tell it from an outdated index (bug 188), and a closed copy is better than a silent loss. A checksum of the range indexes in the
checkpoint would separate the two; that format change was not tried. `tests/known_bugs/cases/damage_before_range_index_closes_copies.py` shows it.
