# Bug 307: damage in the chunk of a range loss marker closed the copy

**Found by.** Independent tester (model), damage.

**How it showed.** A slot had a marked loss of members, and a merge had put the marker into one chunk with another hash. After one flipped bit in a field of that hash, the next start
closed the copy. With a different field damaged on each copy, the shard was down. Version 0.3.0 passed.

**Cause.** Every open and import reads the markers. It used `RunMerger`, which has verified whole chunks of 64 KiB since the fix for lost writes. The other reads of an open,
those of range indexes and value indexes, already had a path for a damaged chunk.

**Fix.** If the verified read fails, `LoadLostRanges` reads only the markers' blocks, as a repair does with `BlockCheck::kBlockOnly`, and reports the file. In a damaged marker block
it corrects one byte, or builds the block from the other copies' markers. That result counts only with the stored checksum of the block or of its chunks. `verify` and `backup` keep the strict read.

**Test.** `DataLossScenario.CopiesOpenWithDamageInTheChunkOfARangeMarker`.

**Cost.** None without damage. A copy with several wrong bytes in a marker block waits for another copy, for up to 15 s times its rank.

**Still open.** The copy closes if its marker block has a read error, or has several wrong bytes and no checksum confirms the other copies' markers: they have other intervals, or the damage covers
the block's checksum and other bytes of its chunk. If that holds for every copy, the shard is down. `range_marker_destroyed_on_every_copy.py` shows it.

**Rejected, by reading the code.** Dropping the block would show the fillers as members and the lost members as absent. Taking another copy's markers without a checksum is wrong too, since
each copy's intervals follow its own blocks. Marking every key space with a filler or an unreadable block as wholly lost keeps the shard up, but such a copy then tells the others that it cannot
read data which it has. With different damage on each copy, the rewrite would discard members that are intact elsewhere.

**Closed.** From format level 5 a checkpoint's manifest, which has a duplicate, holds a second instance of the markers. A copy that cannot read a marker block takes them from there,
and the repair of that slot writes new ones. `CopiesOpenWithDamageInTheChunkOfARangeMarker` has two more cases, with the block destroyed on every copy. The correction above remains for
older checkpoints and for imports.
