# Bug 429: one hung request makes a promotion drop archived writes

Found by an independent tester (model) of backups, the archive and the standby. The standby was
behind a migration when the source was lost, and one listing hung. After 2 s the command assumed
that the migration's target had archived nothing, and opened the slots without 98 of 200 archived
writes.

The command now decides from its own catalog, for each slot's stored position (`ArchiveEnd`). A slot
is behind if its owner's log leads on to a reset, or to a handoff whose activation is archived, or
if another owner can restore a later state. A handoff without an activation is the end, at once.

The standby's report has only the lowest position per shard, which cannot tell those two handoffs
apart. A new field would have needed level 6. Instead the standby stores a slot's position at each
activation.

If only the migration's source has failed to archive, the follower would wait for ever. After 10 s
without progress it now reads the catalog, and loads the slots of which another owner has a later
snapshot. The first version [hung if the slots had
returned](bug-555-promotion-hangs-after-returned-slots.md).

Cost: one small write per migrated slot, and a catalog at growing intervals while the log stands
still. A standby of version 0.5 may not store that position, so its promotion can fail until
`--detach`.

Tests: `PromotionScenario.WaitsForAHandoffWhoseSearchHangs`,
`AcceptsAHandoffWhoseActivationWasNeverArchived` and `LoadsSlotsWhoseHandoffWasNeverArchived`.
