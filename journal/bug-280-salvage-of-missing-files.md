# Bug 280: a salvage dropped intact collections if its inputs lacked different files

Found by an independent tester (model), operator tools. Fixed, except for uncertain keys and checkpoints of version 0.3.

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

**Still open.** A manifest of version 0.3 has no such tags. The tester's case then yields all data too, but reports the keys and the hashes as uncertain. A key may
then come from an input that lacks its latest version, and a paged string with unwritten ranges is reported as lost.
Under the tester's load, the runbook lost nothing in 6 runs on new data. On data of 0.3.0 it lost keys in all 6 runs; in the 3 that were inspected, those
were only paged strings that it reported. `tests/known_bugs/cases/salvage_of_older_release_with_missing_files.py` shows the reported losses.

Keeping such a string would fill a missing run's pages with zeros. Limiting the gap to the slots before the next file's was rejected, because a repaired run's
files may overlap in their slots.

A paged string is also reported as lost if its key is uncertain and only a newer input has its pages. They cannot be told from those of a partly merged, dead one.
