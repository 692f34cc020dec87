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

**Remainder.** The log of a crashed node of version 0.5 has neither record until a later version has
opened it once.

**Tests.** `MissingDataScenario.CopiesWithoutTheirLogsServeNothing` and
`OrderlyStopRevealsADeletedLogWithoutAMarker`.
