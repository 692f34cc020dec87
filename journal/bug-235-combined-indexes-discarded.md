# Bug 235: a restart discarded the indexes that it had combined

**Found by.** An independent tester (model), file format. A gap in [salted files](salted-files.md).

**Symptom.** One fault of 8 KiB across a file's last section and its index copy closed a copy that had over 16 MiB of indexes, or a
damaged index of a dropped slot.

**Cause.** The verification combined the intact parts of both instances, but kept the result only within its memory limit and only if it
was complete. Otherwise the loader read one instance again.

**Fix.** The indexes of a salted file whose index copy is damaged are always kept until the load.

**Test.** `ValueIndexDamageScenario.InstancesAreCombinedBesideADamagedDroppedSection`.

**Cost.** The indexes of such files stay in memory during a restart.

**Without the fix.** With the combined indexes discarded, the test's copy is closed as damaged.
