# Bug 398: copies without their log files opened at their last checkpoint

**Found by** an independent tester (model), upgrades and recovery, on real processes.

**Symptom.** The files `*.log` were deleted on stopped nodes, as by a move that excludes them. Every
key since the last checkpoint read as absent, and `status` was healthy.

**Cause.** A new, a salvaged and a just-synced copy have no segment, so recovery accepted a log
without one.

**Fix.** A log that has had a segment always keeps one. Once the first header is durable, the log
creates the empty file `started-LOG`, and a log with that file but no segment is corrupt. The copy
closes as damaged. A salvage reports the log's tail as lost, so its slots answer with an error. A log
that version 0.5 wrote last has no such file, so the address in the stop record serves instead.

| Option (reasoned) | Verdict |
| --- | --- |
| A field in the manifest | It needs a format level, and a publication outside a checkpoint |
| A state file | It can be damaged, needs scrubbing, and cannot be written on a full disk |
| Refuse every copy without a segment | It would close salvaged and just-synced copies |

The log id is in the name, so a marker never applies to the log of a later sync. The name does not
contain "log", so that the pattern that removes the segments spares it.

**Cost.** One file creation and one directory sync for each log, for which no commit waits.

**After a crash of version 0.5** there is neither record. But a new, a salvaged and a just-synced copy
becomes a voter only later, by a membership record in its own log. So a copy without a segment whose
checkpoint lists it as a voter is corrupt too. The first version stopped there, and two replicas that
were promoted after their last checkpoints still elected one of them. So etcd's voters count too, in the
checkpoint's epoch. A checkpoint of an earlier epoch [stops the election](bug-403-rollback-of-all-volumes.md).

That check had a [false positive](bug-563-synced-voter-is-discarded.md), so it now applies only to a
directory without any marker. It needs the logged
membership of format level 5, so it misses a crashed node whose upgrade from 0.4 had not ended.

**Tests.** `MissingDataScenario.CopiesWithoutTheirLogsServeNothing`,
`OrderlyStopRevealsADeletedLogWithoutAMarker`, `CheckpointRevealsADeletedLogWithoutAMarkerAfterACrash` and
`EtcdRevealsADeletedLogOfARecentlyPromotedVoter`.
