# Bug 549: a promotion treats a slowly uploading shard as lost

Found by an independent tester (model) of the promotion's fixes. A healthy source had a backlog of
50 MB on a link of 1 MB/s. `promote` did not refuse, `--force --accept-data-loss` did not wait, and
both opened the standby after 4 s without all 5,000 acknowledged writes.

A shard counted as running only if it completed a log object within 3.5 s. That suits an idle shard,
but a backlog has objects of 8 MiB. A failover of the uploader takes longer too.

With `--accept-data-loss`, the command now watches each shard for up to 30 s, the timeout of a
planned switch, and prints the slots that are silent. With `--wait`, the wait for the retirement of
the running shards lasts until their backlog is read, by a [log barrier](log-barrier.md) of those
shards only.

**Plain `promote` is still open,** as in 0.5. The first attempt gave it the same 30 s, and it then
refused the slow source. But every promotion after a real loss took 30.6 s, against the design's
target of 10 s, which `StandbyScenario.PromotionAfterTheLossOfTheSourceHasTheWholeArchive` enforces.
That part was undone. A fix needs a sign of life that does not queue behind the log's uploads, such
as a small object of each shard, which is a new stored format.

The size of the newest object cannot shorten the wait, because the first large upload follows a
small one. Its age would compare two regions' clocks.

Cost: with a lost shard, `--accept-data-loss` takes over 30 s instead of 4 s. The archive shows no
upload before its end, so a shard that completes none for 30 s still counts as lost. Only `--force`
alone never relies on silence.

Tests: `PromotionScenario.DoesNotTreatASlowlyUploadingShardAsLost`, and the expected failure
`promotion_ignores_slow_uploads.py`.
