# Bug 205: EXEC succeeded after its watched key had been handed off and modified

**Found by** an independent tester (model), request records. Clients watched a key and incremented a counter in another slot. The watched slot migrated, and nine more EXECs took effect after an acknowledged write
to that key on the target. The source's log streams were delayed by 20 ms or more.

**Cause.** A handoff marked the watches when its record was applied. Until then it holds only its own slots, so an EXEC on another one passed its check and followed the handoff in the log.

**Fix.** The primary marks the watches when it appends a change of slots, as it does for a write. That covers a restore and a seed port's flush too.

**Test.** `TransactionTest.WatchDetectsAnUnappliedHandoff`.

**Cost.** One more pass over the watches for each such record.
