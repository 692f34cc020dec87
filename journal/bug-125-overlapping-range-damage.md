# Bug 125: overlapping range damage counted as lost

**Found by.** Independent tester (model), stress.

**Symptom.** One copy was damaged in an old run, another in a newer run over the same keys, and the third disk was lost. The members
of the overlap were marked as lost, although each was intact somewhere.

**Cause.** A repair needed one copy that could read the whole interval.

**Fix.** A copy with damage sends the members that it can prove: those whose newest readable entry no damaged newer block can override,
according to that block's Bloom filter. A copy whose damaged blocks lie within the interval also knows its member count, from the weights
in their index. The requester advances both sets to one log address and unites them. If the count matches, no member is missing.

**Rejected.** Combining one copy's old runs with another's new ones: copies cut their runs at different addresses, and runs do not record them.

A sorted set's ordering by score has no filter, so that proof failed there. The repair now computes such an interval from the ordering by
field in the same runs, which needs no other copy. The audit does the same for intervals that are already marked as lost.

**Test.** `DamageScenario.OverlappingDamageInRunsOfDifferentAgeLosesNothing` and `UnreadableOrderingByScoreIsDerivedFromTheMembers`.

**Cost.** Not timed. Each such interval, or each 100,000 or so of its members, takes one read of the set's whole ordering by field.

**Second fix.** That union failed if a filter had a false positive for one field, or if the damaged blocks overlapped only partly. The guess that
runs would have to record their log addresses was wrong: a copy now [rebuilds its damaged block](record-repair.md#rebuilding-a-block) from the other's unproven
versions, and the block's checksum is the proof. `DamageScenario.OverlappingDamageIsRebuiltFromTheOtherCopy` fails without that, for wrong bytes and for whole sectors.
Each block that no copy can read costs one more read of its key interval on every copy; that was not timed.

**Still open in part.** The members of the overlap are still marked as lost if neither block can be rebuilt. One case is that the damaged bytes of both held
a version that was overwritten later and that no copy has any more. Nothing stored then shows which other keys the block changed.
`tests/known_bugs/cases/overlapping_range_damage.py` shows that. The search is also bounded: it can miss a block whose directory is destroyed and whose keys
need different version policies, or whose filter admits a foreign key. Scores are not derived while any field of the set is lost.

**It needs no overwrites.** An independent tester (model), recovery and repair, wrote 20 hashes of 2,000 members once. At two positions per hash, each of the three
copies got one inverted byte, 200 to 700 bytes from those of the others. 18 of the 20 keys answered `ERR data loss`, as on 0.3.0; with overwrites 20 did, and with
deletions 16. No reply was wrong, and with only two damaged copies nothing was lost. The cause, by the tester's reading: `ReadCandidates` skips a damaged block,
so its intact entries are never offered to the other copies, although the checksum would verify them.

**Third fix.** That reading was right. Copies, closed copies and the inputs of a salvage now offer each entry of a damaged block whose key is intact. A key begins
with the hash of its field, which proves it, and finds the entries even without the block's directory.

Offering them was not expected to suffice: one wrong value spoils a sequence, and a splice replaces only one range. `DamagedBlock` therefore chooses per key, and
per differing byte range of a value, and tries the combinations with the fewest changes first. Last, it searches one wrong byte among the entries that no other
copy has, which covers an overwritten version. In an unsalted file the result must also restore its chunks, and a salvage does not rebuild such a block.

The tester's script now loses 0 of 20 keys in each of its three modes. `DamageScenario.BlockThatIsDamagedOnEveryCopyIsRebuiltFromItsIntactEntries` and
`SalvageScenario.RebuildsABlockThatIsDamagedInEveryCopy` fail without the fix; `DamagedBlockTest.*` covers the search. A block that cannot be rebuilt
costs up to 256 MiB of built blocks, and 255 checksums of the block per unconfirmed byte.

The byte search also restores a member whose name has the same wrong byte on every copy. `test_lost_value_is_reported_and_survives_backup_as_an_error` expected
that loss, so it now damages four bytes, with the same assertions. `test_member_with_the_same_wrong_byte_on_every_copy_is_corrected` has its former damage.

**Fourth fix.** An independent tester (model), salvage, found that the same damaged files were repaired in some starts and lost in others. A failed rebuild was
final, although its inputs improve as other blocks are rebuilt. Blocks are now rebuilt from the oldest run on, each success retries the failures, and a block
is tried once more after the other copies have finished. `DamageScenario.NewerBlockIsRebuiltOnceTheOlderOneIs` fails without that. A block that cannot be
rebuilt is now searched at least twice.

**Checking the fourth fix.** A developer (model) damaged the same blocks of three runs on all copies, in disjoint ranges of 1 to 100 bytes. Five such sets of files were each started four times
on real processes, and no copy marked a loss. In the simulator, 45 patterns with ranges of 2 to 512 bytes ran with three timings each. One of those 135 runs, with two ranges of 512 bytes per copy
and block, lost one interval on all copies. Its two other timings lost nothing. That need not be a race: the runs had different collection ids, hence other false positives of their filters,
and the first attempt at one block already failed. The cause was not established.

Two dependences on timing remain, by reading. A copy does not wait for another one's second attempt at a block. And it does not wait for a copy that has been down long enough to lose its vote.
Since [bug 289](bug-289-small-block-loses-whole-collection.md), a marker at least keeps the members that other runs prove.

**Closed by a redesign.** Each entry now has a checksum, and a repair [unites what all copies can read](range-repair-rule.md). A destroyed entry that was
overwritten hides nothing, because the member count then matches. The known-bug case is now `RangeLossScenario.DestroyedEntryThatWasOverwrittenHidesNothing`.
What remains is a member whose newest entry is destroyed on every copy, or that an entry with a destroyed name may have replaced on every copy.
