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

**Still open in part.** Members of a large collection have no such checksum. Neither has a record whose checksum is the damaged part, or whose
value has fewer than 4 bytes. A closed copy on a node without a live copy of the shard is not searched. `pinkv salvage` reads all of these.
`tests/known_bugs/cases/retained_copy_has_lost_members.py` shows the first case.

**Considered, not built.** The marker could keep the damaged block's checksum, and the search could rebuild that block from the closed copy. That
proves only the block: it is the interval's content only if no other run or memtable had an entry there, and marking the loss discards those.
