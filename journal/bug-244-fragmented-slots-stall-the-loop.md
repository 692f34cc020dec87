# Bug 244: a migration of 8,192 separate slots deposed primaries

**Found by.** An independent tester (model), operator tools. Possible since [bug 220](bug-220-long-slot-list-is-refused.md) admitted long slot lists.

**Symptom.** With 150,000 keys the migration had not finished after 100 s, and its shards had 18 new epochs.

**Cause.** Slot sets were built by one union per range, which is quadratic. Every node did that on its loop for each update of the operation's record.

**Failed attempt.** `UniteSlotRanges` unites them in pairs. It is kept, but the migration still had not finished after 60 s. `CountLiveBytes`, the offer, the staging
table and the key loader each take time for every range in every file.

**Partial fix.** Bug 220's fix is partly undone: a migration takes at most 1,024 ranges, which is more than fit in the 4,096 bytes of 0.3.0. With that many, the
tester's migration took 2.5 s, without a failover.

**Tests.** `SlotJsonTest.DecodingIsNotQuadraticInTheRangeCount` and `test_separate_slots_migrate_up_to_the_documented_limit`.

**Limit.** That run had 174 files, and PING waited for 0.25 s. More files and a restore into fragmented slots were not tried.

**Cost.** The promise was narrowed. The second test replaced `test_thousands_of_separate_slots_migrate_in_one_operation`, which moved 4,096 ranges.
A second reader (model) found that the old test was not wrong: a migration that it required is now refused.

**Still open in part.** Found by an independent tester (model), recovery and repair. Eight migrations of 1,024 single slots each leave a shard with 8,192 ranges.
With 100,000 keys of 1 KB, 1 MiB segments and three nodes on two cores, its `remove-shard` had not finished after 50 s and caused 16 failovers, in both of two runs.
Without those migrations it took 2.3 s, with no failover. It was not run on 0.3.0.

Only `HandleMigrate` checks the limit, and the planner moves all ranges in one migration. No fix has been tried.
`tests/known_bugs/cases/fragmented_shard_removal.py` shows it.
