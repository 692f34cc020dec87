# Bug 168: restoring a salvage erased slots that had migrated back

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** Step 4 of the salvage runbook exited with 0. Of 185 keys that another shard had acknowledged, 92 were absent and 93 had
an earlier value.

**Cause.** The fix of bug 20 compared only the shard's id. The slots had left the shard after the salvaged state, and had returned.

**Fix.** The restore sends the slot generations of the salvage. The primary names the slots whose generation is higher, which are skipped
and listed, and checks again at the append.

**Rejected.** Generations in the reply of `PINKV LAYOUT`: older commands reject extra fields, and the routes lag behind the log.

**Test.** `test_restore_of_a_salvage_spares_slots_that_left_and_returned`, which failed before the change.

**Cost.** One more peer message at format level 4, which a restore already requires.
