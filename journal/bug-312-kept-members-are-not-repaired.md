# Bug 312: damage on one replica destroyed members that two copies had

**Found by.** A reviewer (model), by reading the fix of [bug 289](bug-289-small-block-loses-whole-collection.md).

**Symptom.** A hash had a lost interval that spanned it, and kept nearly all members. 64 bytes of one
kept value were zeroed on one replica. That replica marked the block's members as lost, and a migration
from it spread the loss to every copy.

**Cause.** A copy supplied nothing inside a lost interval, because before 289 it had nothing there. The
rewriter also skipped the confirmation there, because the interval was lost already.

**Fix.** [One rule](range-repair-rule.md): every copy supplies each member that it can read, and one
function decides on every loss.

**Test.** `RangeLossScenario.KeptMembersAreRepairedAndSurviveASyncAndAMigration`,
`TransientReadErrorsDropNoKeptMember` and `RangeLossPropertyTest`.

**The three suspected cases** all showed, when these scenarios ran on the code before the fix:

| Case | Result before the fix |
| --- | --- |
| A transient read error during the rewrite of a lost interval | One minute of read errors on all copies dropped kept members for good |
| A sync spreads one copy's loss | After damage in different sectors of two replicas and a drain of the primary, all three copies lacked members. A backup was not run; it copies the same files. |
| Copies with different run layouts keep different members | In 4 of 4 seeds the copies disagreed on which members were lost |
