# Bug 294: a backup of thousands of separate slots deposed primaries

**Found by** an independent tester (model), core. Bug 244 was the same fault in migrations.

**Symptom.** Two shards owned every second slot, with about 1,550 files each. During a backup, a node with a `memory` of 256 MiB reached 589 MiB, and the shards had 15 and 23 elections on an overloaded machine.

**Cause.** A lease on some slots stores the excluded ones once for each file, here 32 KiB. The source encodes its whole lease table about once a second.

**Fix.** Above 1,024 ranges, a backup leases all slots and selects its own after the download. A restore imports at most 1,024 ranges at a time, like a migration.

**Rejected** (reasoned). Leasing all slots in every case: the files of an existing backup record their omitted slots, so none could be reused. Storing the excluded slots once per lease changes three formats.

**Test.** `BackupScenario.ThousandsOfSlotRangesAreNotStoredForEachFile` checks both, and fails without the fix.

**Cost.** The first such backup into an existing directory copies all files again. If such a shard gains slots during a backup, its second part can repeat all of its data.
