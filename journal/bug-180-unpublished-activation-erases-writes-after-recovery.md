# Bug 180: a returning target erased the writes after its source's recovery

Found by an independent tester (model), core. Fixed.

**How it showed.** A target had activated a slot, but stopped before it published its claim. Its source was recovered from a copy without
the handoff, and acknowledged 100 writes to the slot. It dropped them when the target returned.

**Cause.** A recovered shard served every slot that no published route claimed in a later generation.

**Fix.** `recover-shard` records the slots of each listed migration that has not succeeded. Before it serves, the new primary logs a handoff
of them that no claim can confirm. Once the target's primary says that it holds none of those that are still routed to the source, the
source takes them back, and drops the others.

**Rejected.** Refusing the recovery until the target answers deadlocks if both shards are lost. An ordinary handoff is finished by a claim
of any of its slots, which would drop the slots of the runs that had not started. A hold in memory would let the replicas answer.

**After `recover-etcd`.** The nodes save no operations, and their saved routes can be older than the handoff, so the target is unknown. A shard
that has ever accepted a loss therefore withholds all of its slots until every shard with a voter has published its claims, and then drops the
superseded ones. So does a `recover-shard` while another shard has not published since. A shard without any copy is not awaited. The source
raises its generations by 1,000,000 instead, so that a returning disk of that shard drops the slots, and keeps its directory for a salvage.
Asking each shard in turn was rejected: three recovered shards could wait for each other.

**Limits.** A primary of version 0.3 neither logs nor resolves such a handoff, and a node of that version deletes the records described below.

**Test.** `LostHandoffScenario.RecoveredSourceServesNoSlotThatItsTargetHasActivatedUnpublished`.
`MigrationStartsAgainIfTheSourceHasLostItsCut` had expected the source to accept a write while the target was silent, which is this bug; it
now expects a redirect, and still checks that the lost cut is not imported.

`RebuiltEtcdStopsAFormerOwnerIfNoSavedRecordShowsTheHandoff` and `TargetThatRebuiltEtcdLackedDoesNotEraseLaterWritesOfTheSource` cover `recover-etcd`.

**Cost.** Those slots are unavailable until their target has a primary, and after `recover-etcd` until every shard with a voter has had one.

## FLUSHALL skipped the withheld slots

Found by an independent tester (model), recovery and pacing. A primary that withheld its slots answered OK, and all keys returned with the slots.

It now answers `TRYAGAIN`. The store repeats that check after each wait, because a new primary's handoff may be uncommitted when the command arrives.
By reading, the seed port's flush, a restore and a backup do not have the mistake: each tracks its slots, and fails while one has no owner.
The test is `RebuiltEtcdStopsAFormerOwnerIfNoSavedRecordShowsTheHandoff`.

## The record of a cancelled migration expired

The planner deleted old finished operations, including a migration that was cancelled after its handoff. `recover-shard` then withheld nothing, so writes, counts and flushes
used the outdated slots. The planner now keeps a cancelled or failed migration until its target has [marked it](bug-196-cancelled-migration-blocks-recovered-slots.md) or is removed.
`PlannerTest.KeepsAMigrationWhoseHandoffMayBeUnpublished` failed before. Such a record stays in `status` while its target has no primary.
