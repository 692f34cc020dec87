# Bug 244: a migration of 8,192 separate slots deposed primaries

**Found by.** An independent tester (model), operator tools. Possible since [bug 220](bug-220-long-slot-list-is-refused.md) admitted long slot lists.

**Symptom.** With 150,000 keys the migration had not finished after 100 s, and its shards had 18 new epochs.

**Cause.** Slot sets were built by one union per range, which is quadratic. Every node did that on its loop for each update of the operation's record.

**Failed attempt.** `UniteSlotRanges` unites them in pairs. It is kept, but the migration still had not finished after 60 s. `CountLiveBytes`, the offer, the staging
table and the key loader each take time for every range in every file.

**First fix, since undone.** `migrate` refused more than 1,024 ranges. That narrowed a promise, and a second reader (model) found that the test which it replaced was not wrong.
An independent tester (model), recovery and repair, then passed the limit: eight migrations of 1,024 single slots each leave a shard with 8,192 ranges.
With 100,000 keys of 1 KB and 1 MiB segments, its `remove-shard` had not finished after 50 s and caused 16 failovers.

**Rejected.** Splitting the planner's moves is not enough. `migrate --slots 0-16383` is one range, but moves all 8,192, and caused 5 failovers in 8.5 s.

**Fix.** `PlanExport`, which divides every migration into runs of 4 GiB, also ends a run after 1,024 ranges. So `migrate` accepts any slots again.
That alone left stalls near the failure timeout, and 39% of the CPU time was in `SectionList::SelectSlots`, which searches anew for each range. `SectionCursor` now continues from the previous range.

| One run each, on an overloaded machine | `remove-shard` | Longest PING | Failovers |
| --- | --- | --- | --- |
| Runs of 1,024 ranges | 33 s | 0.72 s | 0 |
| With `SectionCursor` too | 15 s | 0.40 s | 0 |

**Tests.** `SyncLimitsScenario.MigrationRunTakesAtMost1024SlotRanges`, and `test_thousands_of_separate_slots_migrate_in_one_operation`, which is restored.

**Cost.** Fragmented slots take up to eight times as many runs, each with a checkpoint on the exporter and a handoff.

**During an upgrade.** An independent tester (model), moves, migrated every second slot between primaries of 0.3.0, through an upgraded seed. Loops stalled for 0.6 to 0.8 s, and shards changed their epochs.
The target now limits the ranges too. That did not help the tester's script (0.66 and 0.73 s), because its target also runs 0.3.0.
With only the source on 0.3.0 it did not help either (0.70 against 0.80 s, one run each), probably because that node still decodes the operation's slots in quadratic time.
So below format level 4, `migrate` refuses more than 1,024 ranges
and names the older nodes. A seed of 0.3.0 refuses such a list as too long. `UpgradeScenario.FragmentedMigrationIsRefusedWhileANodeIsOlder` tests the refusal.
`TargetLimitsTheSlotRangesOfAnOlderSource` tests the target's limit, with a plan that the simulated network rewrites to that of 0.3.0.

**What remains is the behaviour of 0.3.0.** One run on three nodes that all ran that release, with its own command, showed both parts:

- It refused the shortest list of 1,025 separate ranges: `a PINKV argument has 4569 bytes, the limit is 4096`. So the refusal during an upgrade takes nothing away.
- Once slots were fragmented, it moved 4,096 ranges in one run of 32 s, with 50,000 keys of 1 KB on an overloaded machine. A writer waited up to 0.73 s. Between two primaries of 0.3.0, no newer code plans or runs the move.

**Limits.** The measured nodes had about 150 files. More files and a restore into fragmented slots were not tried.
