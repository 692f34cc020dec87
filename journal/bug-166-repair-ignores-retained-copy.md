# Bug 166: a repair ignored a retained copy

**Found by.** Independent tester (model), damage.

**Symptom.** After the trigger of bug 40 the key answered `ERR data loss`, although a retained copy had it intact.

**Cause.** Nothing read closed copies. Nothing could have trusted one either: it is outdated, and the marker did not say which version
of the key it stood for.

**Fix.** A loss marker keeps the checksum of the damaged record in its padding, which older versions ignore. After each audit a copy
searches the files and logs of its node's closed copies for a record with that digest and checksum. It restores that record, and the other
copies then fetch it.

**Rejected.** Comparing log addresses: the log between the closed copy and the checkpoint is gone.

**Test.** `SoleVoterScenario.RetainedCopyRestoresOnlyTheSameVersionOfALostValue`.

**Cost.** One search of the closed copies whenever they or the lost records change.

**Large collections.** Members have no checksum of their own, but their block has. Before it marks a loss, a repair now
[rebuilds the damaged block](record-repair.md#rebuilding-a-block) from the versions in outdated learners and in the closed copies on the members' nodes.
A sole voter waits until each node of the placement has answered, is drained or is lost.
`DamageScenario.RetainedCopyRestoresOnlyCurrentMembersOfTheSoleVoter` fails without that, and also checks that an outdated value is refused.

Since the third fix of bug 125, a closed copy also offers the intact entries of its own damaged blocks.
`DamageScenario.RetainedCopySuppliesTheIntactEntriesOfItsDamagedBlock` fails without that.

The wait costs availability: a shard with one working voter, a damaged range block and an absent node takes no writes for up to `repair-delay`. The search was not timed.

**Still open in part.**

- Members stay lost if their marker was written before the retained copy could be asked: its node was drained or lost, ran 0.3.0, or was down while two voters
  had the same damage. `tests/known_bugs/cases/retained_copy_has_lost_members.py` shows that; with `--early-return` it shows the fixed case.
- A block cannot be rebuilt if an entry in its damaged bytes is newer than the retained copy. The block's other members are then lost with that one.
  Of a closed copy's log, at most 16 MiB per collection is used.
- A record has no usable checksum if that is the damaged part, or if its value has fewer than 4 bytes.
- A closed copy on a node without a live copy of the shard is not searched.

`pinkv salvage` reads all of these.

**Considered, not built.** The marker could keep the damaged block's checksum, so that a later search could rebuild it. That
proves only the block: it is the interval's content only if no other run or memtable had an entry there, and marking the loss discards those.
Waiting beyond `repair-delay` would bring back bug 40 for a node that never returns.

**Closed by a redesign.** Each extent now stores its last change, so a closed copy [proves a marked interval](range-repair-rule.md#proof-by-log-position) by the cut of its
checkpoint. The objection above was wrong: that needs the epoch history, not the log in between. The known-bug case is now
`RangeLossScenario.RetainedCopyEndsAMarkedLossAndRevivesNoMember`, and `RetainedCopyFromBeforeTheLastChangeProvesNothing` covers an overwrite and a restore.
A copy that was closed before the last change of the damaged extent still proves nothing once the loss is marked.
