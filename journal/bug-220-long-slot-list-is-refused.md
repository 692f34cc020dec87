# Bug 220: `migrate` refused a long list of slots

**Found by** an independent tester (model), space and damage.

**Symptom.** A migration of 4,096 separate slots failed with "a PINKV argument has 19924 bytes, the limit is 4096". The documented limit is 1 MiB.

**Cause.** PINKV had an undocumented limit of its own, which was meant to bound the parsing time. The slot parser already bounds the number of ranges.

**Fix.** Only the limit of all server commands applies. That exposed [bug 244](bug-244-fragmented-slots-stall-the-loop.md).

**Test.** `test_thousands_of_separate_slots_migrate_in_one_operation`. `RejectsInvalidAdminCommands` expected the undocumented limit, and now checks the documented one.

**Cost.** An error message can quote an argument of up to 1 MiB.
