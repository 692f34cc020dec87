# Bug 427: a planned switch drops the source's upload backlog

Found by an independent tester (model) of backups, the archive and the standby. With the archive 18
s behind, `promote --force --wait` retired the source, and opened the standby after 7 s without over
4,000 of 5,000 writes.

Before the mark, the command compared the standby with the archive's end, not with the source. After
it, a timeout of 6 s counted as "the source is gone".

Now the standby must pass a [log barrier](log-barrier.md) before the mark. With `--wait` that is
repeated until it takes under 10 s, so that the pause stays short. After the mark, only the source's
logged retirement of every slot opens the standby. Counting the age of the standby's time as lag was
rejected, because that compares two regions' clocks.

Cost: the command takes up to 3 s longer, during which the source still takes writes. `--force` no
longer promotes the standby of a lost source; `promote` does.

That left no way to promote when only a part of the source is gone, for which the old `--force` had
served. `--accept-data-loss` now says so: the shards that still archive must confirm, and the others
are drained. Telling the two apart [takes 30 s](bug-549-promotion-treats-slow-shard-as-lost.md).

Tests: `PromotionScenario.PlannedSwitchWaitsForTheUploadBacklog`,
`LostSourceNeedsNoConfirmationButCannotGiveOne` and
`InterruptedSwitchKeepsEveryWriteAndOneWritableCluster`.
