# Bug 186: a repair replaced current members by those of another copy's lost write

**Found by.** Independent tester (model), damage and recovery.

**Symptom.** One copy had lost a write of 16 KiB in a range run, and the others had a flipped bit in the same chunk, or were down. After
the repair, a copy that had held the current fields returned the old ones. The fix of bug 4 introduced this.

**Cause.** `FetchMembers` took the last peer's unverified page without comparing it with the other peers' or its own.

**Fix.** `ChooseUnverifiedPage` brings all readable pages, including the local one, to the same address and interval. It accepts two equal
pages, or the only one. If all differ, the repair waits for another copy. Reporting damage instead would let each copy keep its own version.

**Test.** `LostWriteTest.RepairDoesNotSpreadOutdatedMembers`.

**Cost.** Not timed. While only two copies exist and they disagree, requests for those members fail, until a third copy supplies them or
the key is deleted.

**Limits.** A page that only one copy can read is still accepted, and partial pages are united without a comparison. That is safe for
[salted files](salted-files.md), whose outdated blocks are unreadable.
