# Bug 555: a promotion hangs after slots have moved away and back

Found by an independent tester (model) of the promotion's fixes. Slots moved from shard A to B and
back, and the source was lost when A had archived both moves and B neither. `promote --wait` never
ended, and only `--detach` opened the standby. It was a regression from the fix of bug 429.

`ArchiveEnd` looked only at the last spans in which A owned the slot. The stored position preceded
them, so it answered that the log leads there. But the follower was waiting for B's activation,
which was never archived.

For a position before those spans, it now follows the slot's log to its next handoff. If that has no
archived activation, the log ends there. The slot is then loaded if a later state can be restored,
now also from the same shard, whose states are compared by log position and not by time. Otherwise
the slot opens with its state at the handoff.

A deadline for `--wait` was not added: it would have turned the hang into a failure, with the
standby still closed. Cost: none.

Test: `PromotionScenario.AcceptsSlotsThatReturnedThroughAnUnarchivedLog`, with and without a later
snapshot.
