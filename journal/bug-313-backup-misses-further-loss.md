# Bug 313: a backup replaced the last instance of further lost members

**Found by.** A reviewer (model), by reading the fix of [bug 289](bug-289-small-block-loses-whole-collection.md).

**Symptom.** A backup saved the kept members of a lost interval. More of them were then destroyed on
every copy. The next backup to that directory exited with 0, and a restore lacked those members.

**Cause.** `FindNewLosses` compared the bounds of the intervals. Since 289 an interval can lose more
members without growing.

**Fix.** A marker's value is its number of lost members, and the comparison includes it. Version 0.4
ignores the value and its merges keep it, so this needs no format level. Any difference counts as a new
loss, also a lower count, because a repair may restore three members and lose one.

**Rejected.** Comparing the members themselves would be exact, but takes memory or a second read of both
backups for an interval that can span 40 million members.

**Test.** `RangeLossScenario.BackupNoticesAFurtherLossInTheSameInterval`.

**Limit.** If one interval regains exactly as many members as it loses between two backups, within the
same bounds, the second one succeeded. [Bug 346](bug-346-equal-counts-hide-further-loss.md) added the
comparison of the members.
