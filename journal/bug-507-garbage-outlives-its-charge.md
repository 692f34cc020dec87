# Bug 507: garbage in leased files passed the cap

Found by a model that compared the manual with the brief: the manual admitted that this garbage could pass the cap by one checkpoint. Fixed.

**Cause.** There were three gaps, of which the manual named the first.

1. Compaction recorded the garbage that it skipped, the registry read that up to a second later, and compaction noticed the revocation up to a second after that.
2. A revocation ended the charge at once, although the garbage stays until a compaction and a checkpoint have run. Meanwhile the retry, or any other lease,
   could pin the whole cap again.
3. The same held after a normal release.

**Fix.** Compaction charges the garbage in the turn in which it skips it. If that exceeds the cap, the lease ends in that turn, and the same plan already includes its
files. What the cap had admitted stays charged as *residual* bytes until a checkpoint replaces the file, or until compaction has no use for it.

Residual bytes cannot be revoked, so they could cost a voter its log lease, which outranks the sync that caused them. The cap therefore keeps room beside deferred
garbage for two checkpoints of log, but no more than that garbage itself.

**Wrong guess.** Room for one checkpoint alone seemed to be the fix. But one DEL can turn any amount into garbage, so no room suffices; only the order of charging and
deferring does. Leaving that whole amount charged after the revocation would be wrong too: a copy without leases has it as well, until its merge ends.

**Cost.** Under overwrites a transfer gets less of the cap, by up to two checkpoints of log. With the defaults that is at most 2 GiB of at least 10 GiB.

**Test.** `LeaseTest.GarbageOfARevokedLeaseStaysChargedUntilItsFileIsReplaced`, `LeaseTest.DeferredGarbageLeavesRoomForAVotersLog`, and the
reported bytes in `LeaseCapScenario`.
