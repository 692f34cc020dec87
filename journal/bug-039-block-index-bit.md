# Bug 39: a flipped bit in a block index closed the copy

**Found by.** Described in this journal, and reproduced by an independent tester (model), stress.

**Symptom.** One flipped bit per copy in the block index of a range file kept the whole shard from starting.

**Cause.** The repair of a run needs its index, so a wrong index checksum failed the opening.

**Fix.** The loader searches the damaged 64 KiB chunk for the bit that restores its checksum, verifies the
index again, and reports the file for rewriting.

**Rejected.** Searching with the checksum of the index: that is quadratic in its size, which can reach
hundreds of KiB. Rebuilding the index from the blocks: they have no framing without it.

**Test.** `RecoveryDamageScenario.FlippedBitInABlockIndexIsCorrected`.

**Remaining.** More than one wrong bit in that chunk, or damage in the file's directory, still replaces a copy
that restarts before the scrubber has found it. No fix has been tried;
`tests/known_bugs/cases/block_index_damage_closes_copies.py` shows it.
