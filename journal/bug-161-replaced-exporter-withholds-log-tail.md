# Bug 161: an exporter that is being replaced withholds the log tail

Found by an independent tester (model), replication and migrations.

**How it showed.** A migration discarded its complete import and started again, if `replace-node` of its exporter began meanwhile.

**Cause.** A replaced replica defers applying its log, and the exporter sent only applied records. The source's primary had truncated what followed.

**Fix.** The request for the tail ends the deferral, and the exporter sends at least what was committed when the request arrived. `RequestApply` alone
is not enough, because the stream could end before the applier had read the backlog.

**Test.** `SyncLimitsScenario.ExporterThatDefersItsLogSendsTheWholeTail`.

**Cost.** That replica replays its log although it is about to be removed.
