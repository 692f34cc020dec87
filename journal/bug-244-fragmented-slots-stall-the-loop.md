# Bug 244: a migration of 8,192 separate slots deposed primaries

**Found by.** An independent tester (model), operator tools. Possible since [bug 220](bug-220-long-slot-list-is-refused.md) admitted long slot lists.

**Symptom.** With 150,000 keys the migration had not finished after 100 s, and its shards had 18 new epochs.

**Cause.** Slot sets were built by one union per range, which is quadratic. Every node did that on its loop for each update of the operation's record.

**Failed attempt.** `UniteSlotRanges` unites them in pairs. It is kept, but the migration still had not finished after 60 s. `CountLiveBytes`, the offer, the staging
table and the key loader each take time for every range in every file.

**Fix.** Bug 220's fix is partly undone: a migration takes at most 1,024 ranges, which is more than fit in the 4,096 bytes of 0.3.0. With that many, the
tester's migration took 2.5 s, without a failover.

**Tests.** `SlotJsonTest.DecodingIsNotQuadraticInTheRangeCount` and `test_separate_slots_migrate_up_to_the_documented_limit`.

**Limit.** That run had 174 files, and PING waited for 0.25 s. More files, repeated migrations and a restore into fragmented slots were not tried.
