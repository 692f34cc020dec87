# Bug 341: the search for a small block takes minutes

**Found by** a model that damaged a sorted set on real processes. Three scores had been changed
since the last merge, and their entries were destroyed on both voters. Each node then kept one core
busy. After 80 s the repair still reported "another copy is rebuilding blocks", and the client's
reads had not finished. The bug was in no release.

**Cause.** `DamagedBlock::SearchEdits` tries 256 MiB of candidate blocks, so a block of 100 bytes
got 2.7 million attempts. Each attempt visits every candidate key. In key space 0 the filter leaves
few of those. Run version 2 extended the search to the ordering by score, which has no filter, and
a block of a small run spans the whole collection. So it had thousands of candidates.

**Fix.** An attempt counts as the block's size or as 8 bytes per candidate, whichever is more. A
block of 4 KiB keeps its budget up to 512 candidates.

| Failing search | CPU time before | After |
| --- | --- | --- |
| 200 entries, 200 candidates | 0.12 s | Unchanged |
| 1 entry, 2,500 candidates | 105 s | About 0.3 s |

The case on real processes now marks its loss within seconds.

**Not done.** Most of those candidates are unchanged members, which cannot have an entry in a key
space without values. Omitting them would let the search succeed more often. The ordering by score
is derived from the other one unless that has a loss too, so the gain is small.

**Test.** `DamagedBlockTest.SearchInASmallBlockTakesAboutAsLongAsInAFullOne`.
