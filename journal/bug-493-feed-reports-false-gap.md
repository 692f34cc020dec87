# Bug 493: the feed reports a gap that does not exist

Found by an independent tester (model), cutover. Open; no fix has been attempted.

**How it shows.** In the archive's first minute, a slot moves twice while the middle shard's uploads
fail for over 5 s. `changes --follow` exits with a gap, and advises a start that would skip changes.
A new reader prints them all.

**Suspected cause,** from reading. `FindCauseOfLostActivation` takes the target's first span for a
break, even if it began up to 60 s before the handoff.

**Proposed fix.** Counting a break only once the target's log reaches past the handoff.

**Tempting, but wrong** (reasoned). A longer wait fails again in a longer outage of the store.

**Test.** `tests/known_bugs/cases/changes_reports_false_gap.py`, an expected failure that may miss,
because it depends on timing or load.
