# Bug 413: a replaced replica kept subscriptions of a slot that had left

Found by an independent tester (model), records. Fixed.

**Effect.** A slot migrated while a replica of its shard was being replaced. Subscribers there got
neither `sunsubscribe` nor messages, and new subscriptions were confirmed.

**Cause.** The port goes by the applied ownership, and that replica [defers its
log](file-shipping.md).

**Fix.** `UnappliedOwnership` reads the committed control batches that a replica has yet to apply.
A change of the owned slots among them ends the deferral, which corrects the topology and the
redirects. SSUBSCRIBE, SPUBLISH and `sunsubscribe` go by that change at once.

**Why both.** Ending the deferral looked sufficient. But the backlog can be a fifth of the shard,
and the handoff record is at its end, so the subscribers would have been wrong for minutes. The view
of etcd was the other candidate for the trigger; the log also works for a node that cannot reach
etcd.

**Cost.** A replaced replica replays its backlog at each migration of its shard, and does not defer
again before that is done.

**Tests.** `BlockedClientsTest.ReplicaWithABacklogServesNoChannelOfADepartedSlot` and
`ApplyDeferralScenario.LoggedOwnershipEndsTheDeferral`.
