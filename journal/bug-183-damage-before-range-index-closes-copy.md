# Bug 183: damage in the last block before a range index closes the copy at a restart

Fixed, except at a first start after an upgrade at which no other copy supplies the damaged entries.

**Found by.** Independent tester (model), damage and recovery.

**Symptom.** One flipped bit in a block above 8 KiB, or two wrong bytes in any block, closed the copy at its next start if that block reached
into the first 4 KiB of a group index. With such damage on every copy the shard was down. The fix of bug 4 introduced this.

**Cause.** A lost write of the index damages that block too, and nothing else bound the index to its file. The load therefore accepted the
index only if it could correct the block.

**Fix.** An index of a [salted file](salted-files.md) proves itself. For other files, the run's tag in the checkpoint has a checksum of its
indexes. Version 0.3 only compares tags with each other, so that needs no format level.

**Earlier attempt.** Searching one flipped bit in a large block fixed only that case.

**Test.** `LostWriteTest.WrongBytesBeforeRangeIndexCloseNoCopy` and `FlippedBitInLargeBlockBeforeIndexClosesNoCopy`.

**Second fix.** A checkpoint of version 0.3 has no such tag. The load now rebuilds the damaged blocks of the chunk from the other copies' members, before the
store is open. If the chunk then has its checksum, the index is current. Nothing else is trusted, so any copy may answer, also one of version 0.3.

The other copies may be starting too, so a copy waits for them for 15 s times its rank among the members. If all three are waiting, the first one closes,
and its successor answers the other two from the closed copy. On data of 0.3.0, with 4 wrong bytes before each of 12 indexes:

| Case | Before | After |
| --- | --- | --- |
| One damaged copy, whose peers run 0.3.0 | It is replaced | It stays open |
| Three damaged copies, upgraded together | The shard is still down after 70 s | One is replaced, and all data is read back within 39 s of the run's start |

`FirstStartScenario.*` fail without it. `OutdatedIndexTest.AnotherCopyProvesOnlyACurrentIndexWithoutATag` also checks that an outdated index stays rejected.

**Wrong guess.** That rebuild first assumed that all of the damaged keys existed before the run, or none. An independent tester (model), salvage, zeroed a sector
of a newer run with insertions, new values and removals on two copies. Both closed, although the third answered. The rebuild now reads the copy's older runs.
`FirstStartScenario.DamagedEntriesOfANewerRunCloseNoCopy` fails without that.

The wait also ended with the first answer, which the same tester took from an outdated copy. `AnswerWithoutTheDamagedEntryDoesNotEndTheWait` shows that.

Waiting for every member instead was wrong too: two damaged copies waited for each other, which stopped the shard for 15 s although the third had answered. The load now
tries the rebuild with the answers that it has, even none, and waits for one more only after a failure. That takes up to one attempt per member.
`DamagedCopiesDoNotWaitForEachOtherIfAThirdAnswers` fails without that.

**Rejected.** Accepting an index whose filter and separators match the readable keys. A lost write over a run of the same layout passes that test if only
keys in the index's own 4 KiB differ, and the index would then hide them.

**Cost.** A copy that has to be closed may wait up to 45 s first, with three members. Each damaged block takes one read of its key interval on the other copies.

**Still open.** The copy is closed if no other one answers in that time, or none has the damaged entries. A peer of version 0.3 sends only current members, not
overwritten ones. The rebuild sees neither newer runs nor the log, so later changes of the damaged keys can make it fail although a peer has the entries. A partial import of files of version 0.3 has no tag either, and usually no copy that has applied it. There the damage cannot be told
from an outdated index (bugs 188 and 206), and a closed copy is better than a silent loss. Waiting without a timeout would hide the copy from `recover-shard`.
`damage_in_files_of_older_release.py block` in `tests/known_bugs/cases` shows it.
