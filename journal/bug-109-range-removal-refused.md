# Bug 109: range removal refused

Found by an independent tester (model), storage.

**How it showed.** A ZREMRANGEBY* of more than 114,688 members was refused at the memory limit.

**Cause.** It copies the remaining members, which counted as adding data.

**Fix.** That copy counts as a removal if its index, estimated at 4 bytes per member, fits in the memory that the indexes leave. On a full disk it may use half of the reserve, like other removals.
Exempting every copy would let the removal of 120,000 of many millions of members exceed both limits.

**Test.** `MemoryLimitTest.LargeRangeRemovalSucceedsWhileTheIndexMemoryIsExhausted`. The full disk was not tested.

**Cost.** None in speed or format. A remainder that does not fit is still refused; ranges of up to 114,688 members are removed in place.
