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

**Plain `promote`.** The first attempt gave it the same 30 s, and it then refused the slow source.
But every promotion after a real loss took 30.6 s, against the design's target of 10 s, which
`StandbyScenario.PromotionAfterTheLossOfTheSourceHasTheWholeArchive` enforces. That part was undone.

It now looks for *heartbeats*: empty objects that a shard writes once a second while its log is
delayed, over connections of their own. A new one counts like a new log object, and the refusal names
the slots with unarchived log. Two copies write them, because each covers a case that the other misses:

| Writer | When | Covers |
| --- | --- | --- |
| The uploader | A log upload has taken 500 ms | A replica that still uploads after the rest of its shard is gone |
| The primary | It commits, and the archived address has stood still for 2 s | An uploader that is dead, changing, or stuck before its first upload |

| Option (reasoned) | Verdict |
| --- | --- |
| Heartbeats at all times | They would double the requests of an idle shard. |
| The command writes a challenge, which the primaries answer | Each primary polls one more object, and a lone uploader does not answer. |
| Waiting 30 s if any heartbeat exists | A region often degrades before it dies, so real losses would miss the target. |
| Heartbeats of a primary without a quorum | It could never confirm its retirement, so it would block every promotion. |

The first version also counted heartbeats under `--accept-data-loss`. A running shard that can never
upload would then have blocked that command, whose purpose is to give up such a shard.

The size of the newest object cannot shorten the wait, because the first large upload follows a
small one. Its age would compare two regions' clocks.

Cost: with a lost shard, `--accept-data-loss` takes over 30 s instead of 4 s. The archive shows no
upload before its end, so a shard that completes none for 30 s still counts as lost. Plain `promote` takes as
long as before. A source that cannot complete an empty PUT within about a second cannot be told from a
lost one, and neither can a source of 0.5 with a backlog. Only `--force` alone never relies on
silence.

Tests: `PromotionScenario.DoesNotTreatASlowlyUploadingShardAsLost`, `RefusesASourceWhoseLogUploadsAreSlow`,
`RefusesASourceWhoseUploadersCannotReadTheStore`, `WaitsForTheUploadsOfAReplicaThatOutlivesItsPrimary`,
`HeartbeatsOfALostSourceDoNotDelayThePromotion`, and `promotion_ignores_slow_uploads.py`.
