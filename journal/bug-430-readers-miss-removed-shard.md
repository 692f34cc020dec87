# Bug 430: readers of the archive omit the slots of a shard that was removed during a gap

Found by two independent testers (models), of the standby and of the feed. A shard was removed while
the archive was stopped, or beyond `lease-cap`. Its log ended without a handoff, and each reader
awaited the next object for ever, without an error. A promotion then lacked 100 of 100 archived
writes.

The first plan was for readers to look for a later owner when a log stalls. But the archive looks
the same while one shard's uploads are delayed during a migration, so the feed would report gaps
that do not exist. Only the cluster knows that the shard is gone.

So the uploader of slot 0 now writes the removed shard's next log object: a gap, after which it owns
nothing. That needs no new format, and readers of version 0.5 understand it. The write is
create-only, so it cannot hide a late upload. A removed shard that may be the target of a handoff
without an activation gets the same, 20 s later. An older archive is mended when a new node next
writes to it.

The loader took a plan that ended at the log's last position for an improvement, and would have
loaded the removed shard's last state again and again. It now compares the object's number too.

A standby also loads such slots without that object (bug 429), and no promotion passes a removed
shard's log ([log barrier](log-barrier.md)).

Cost: one catalog per removal, and per change of that uploader once a shard was removed. Tests:
`FeedScenario.RemovalOfAShardWhileTheArchiveIsStoppedIsAGap` and
`PromotionScenario.FollowsTheSlotsOfAShardThatWasRemovedDuringAGap`.
