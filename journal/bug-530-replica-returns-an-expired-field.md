# Bug 530: a replica returned a field after its deadline, if that was the shard's first

**Found by** an independent tester (model), core, from a lead of the tester of clocks. Fixed.

**Symptom.** The commit of a shard's first deadline, that of a field, stalled for 1.6 s. HGETs that were sent to a replica 1.4 s after the deadline returned the value.

**Cause.** A primary logs its time for a replica's read only if a key may expire. Of the uncommitted writes, `LogWriter::AddWrites` counted only those with a key's
deadline. The replica applied the stalled batch in the middle of its pipeline, and judged the field by that batch's time. The same test decides on the holds for
scripts.

**Fix.** It uses `KeyInfo::GetNextDeadline`, as the key index does for its count.

**Test.** `FieldExpiryScenario.ReadIndexCoversTheTimeWhileTheFirstDeadlineIsUncommitted`, which fails without the change.

**Cost.** None.
