# Bug 306: `restore --slots` succeeded although the salvage had none of those slots

Found by a developer (model), from a lead of an independent tester (model), operator's tools. Fixed.

**How it showed.** With the salvage of another shard, the command printed `Restored 0 slots` and exited with 0.

**Cause.** It restores the intersection of `--slots` and each part, and did not check that any was nonempty. A backup has every slot, but a salvage has only those of one shard.

**Fix.** It fails if the input has none of the slots. A partial match still succeeds and prints its count, because `--slots` also serves to exclude slots.

**Test.** `test_restore_fails_if_a_salvage_has_none_of_the_slots` fails without the fix.

**Cost.** None.
