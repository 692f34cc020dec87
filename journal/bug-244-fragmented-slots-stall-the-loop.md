# Bug 244: a migration of 8,192 separate slots deposed primaries

**Found by.** An independent tester (model), operator tools. Possible since [bug 220](bug-220-long-slot-list-is-refused.md) admitted long slot lists.

**Symptom.** With 150,000 keys the migration had not finished after 100 s, and its shards had 18 new epochs.

**Cause.** Slot sets were built by one union per range, which is quadratic. Every node did that on its loop for each update of the operation's record.

**Fix.** `UniteSlotRanges` unites them in pairs.

**Test.** `SlotJsonTest.DecodingIsNotQuadraticInTheRangeCount`.
