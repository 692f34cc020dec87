# Bug 280: a salvage dropped intact collections if its inputs lacked different files

Found by an independent tester (model), operator tools. Fixed. What a salvage cannot prove is now an error: see the last section.

**How it showed.** One input lacked its value segment, the other its range run. Both hashes and all 10 paged strings were printed as lost, although one
input had each key and the other all members. With the two files truncated instead, nothing was lost. Version 0.3.0 does the same.

**Cause.** A manifest does not name a file's kind, so a missing file between the two kinds counted as both. That made every key of one input uncertain,
and such a key took no members from an input with a newer checkpoint. In the other input it left a gap below all members, which discards a paged string.

**Fix.**

- The file's tag tells its kind.
- An uncertain key also takes members from the newer inputs, where the others have gaps.
- A paged string is complete if its size and all of its bytes have final versions, whatever older layers are missing.

**Rejected.** Asking the newer inputs first: if the key was deleted, their merges may have dropped a part of its members. Taking any tag that is not a value
segment's for a run's: a partly transferred segment has another file's tag, and its keys would vanish without a report.

**Regression.** Asking them last was not enough. An independent tester (model), salvage, showed that a newer input, which had merged a replaced hash away, made the
absence of each member final, so the salvage dropped a hash that 0.3.0 kept. Nothing in a newer input is final now, and it is not read if the key's input
lacks only a part of the log. `EarlierCollectionKeepsTheMembersThatANewerCopyHasDropped` fails without that.

**Test.** `SalvageScenario.CombinesTheKeysOfOneCopyWithTheMembersOfAnother`.

**What remained.** A manifest of version 0.3 has no such tags. The tester's case then yields all data too, but reports the keys and the hashes as uncertain. A key may
then come from an input that lacks its latest version, and a paged string with unwritten ranges is reported as lost.
Under the tester's load, the runbook lost nothing in 6 runs on new data. On data of 0.3.0 it lost keys in all 6 runs; in the 3 that were inspected, those
were only paged strings that it reported.

Keeping such a string would fill a missing run's pages with zeros. Limiting the gap to the slots before the next file's was rejected, because a repaired run's
files may overlap in their slots.

A paged string is also reported as lost if its key is uncertain and only a newer input has its pages. They cannot be told from those of a partly merged, dead one.

## The wider bug: a salvage turned each loss into an absence

The remainder above looked like a problem of old manifests. It was in every format. A salvage only *printed* its
losses, and exited with 0. A key that had answered `ERR data loss` read as nil after `recover-shard`, and INCR returned 1. A key
that only an older copy could read got that copy's value. A gap in the log did not even make the keys before it uncertain, although
`journal/salvage.md` said so: only a gap between two checkpoints did.

**Rule.** Each key of the result has its final state or a loss marker, or its slot is [lost](lost-slots.md).

| Case | Result | Guess |
| --- | --- | --- |
| The final record is unreadable | A marker with the index's type, expiry and count | An older copy's record |
| No copy has the key's final version | A marker without an expiry, in a lost slot. The missing part may have extended the deadline. | The newest readable record |
| A collection has a gap in every copy | Its proven members, and one lost interval around the gaps. The block indexes' weights give the count of the lost members. A sorted set's ordering by score is lost as a whole, because only the fields are read. | Its readable members |
| The same, and no copy has all of those indexes and the whole log | A marker, because counts would be wrong | The same |
| A paged string has such a gap | A marker | None: a missing page would read as zeros |
| Only a wrong chunk of an unsalted file has the data (bug 4) | Used if two copies with different log ids agree; else as above | That data |

The guesses are a second run of the same merger over only the slots that have any, with one flag changed. Writing both results in one
pass would have doubled every output of the merger to save a read of the damaged slots. The second backup has whole slots, because
a restore replaces whole slots.

The count also proves the opposite case: if the proven members reach it, the gaps hid only replaced entries, and nothing is lost.

**Why markers inside a lost slot.** The slot already fails, so the guesses could stay in it. But `accept-loss` would then also accept
outdated values, which nobody can tell from current ones afterwards. With markers it accepts only that unknown keys are absent. The cost is
that after a log gap nearly every key is a marker, until the operator restores the guesses.

**Not built.** Restoring an unsalted chunk's checksum by trying each bit. For 64 KiB that hashes 34 GB per chunk, and the guesses have
the same records. A value index in such a chunk counts only with the tag or the index copy that proves it, so a damaged value in a
file of version 0.3 can make its slot lost.

**What stays.** Damage in the *last* batches of every input cannot be told from a torn write. The result is then the shard's true
state at an earlier address, which the command prints. Any other lost end is a loss (bug 340).

**Test.** `SalvageScenario.EveryKeyIsCurrentOrAnErrorAfterRandomDamage`, `LostWriteTest.SalvageWritesNoOutdatedDataFromBesideOtherDamage`,
`test_salvage_merges_damaged_copies_into_a_backup` and `test_salvage_of_released_copies_with_missing_files`.
