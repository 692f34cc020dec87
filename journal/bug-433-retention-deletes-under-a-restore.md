# Bug 433: retention deleted objects under a registered restore

Found by an independent tester (model), object stores. Fixed.

**How it showed.** `restore --replace` to the earliest time began during a retention pass. It registered, replaced shard 0, and failed on a missing object of shard 1.
The cluster had half old and half current data, and that time was gone.

**Cause.** The pass read the registrations once, and the restore had planned before it registered.

**Fix.** A pass writes what it will delete under `deletions/`, and then reads the registrations again. A restore registers, then reads those announcements, and plans
again from a new catalog. One of the two sees the other, without any clock. A restore that loses this race is refused before it changes a slot.

The pass also reads the registrations before it announces. Otherwise it would announce a time that an earlier reader keeps, and refuse a second reader for nothing.

An announcement outlives an interrupted pass, until a later one has done the same deletions.

**Failed attempt.** At first only the restore read the announcements. Three of the simulator's fixed seeds then stopped the archive in the middle of a pass, and `archive status`
went on offering a time that every restore refused. Now the catalog itself omits what is announced, and only retention sees through that.

That uncovered a second cause, which the refusal had hidden. A plan names only a lower bound for its first log object, and the search for it took a missing object for the
one that it needed. So the deletion of older, unneeded log failed a restore even under a valid registration. The search now skips objects that end before its position.

**Rejected, by reasoning.** Reading the registrations for each shard only narrows the race. A permanent horizon would refuse every restore after the clocks had been ahead.

**Cost.** A restore loads the catalog twice. A store that refuses all writes, as a full one does, is no longer pruned.

**What remains.** A standby, a feed or an export that starts at the very horizon can still meet a missing object. It then reports that, and has replaced nothing that it could keep.

**Test.** `ArchiveScenario.RestoreDuringARetentionPassIsRefusedBeforeItChangesASlot` and `SearchSkipsTheLogThatWasDeletedAfterThePlan`.
