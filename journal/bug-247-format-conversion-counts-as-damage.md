# Bug 247: a pending format conversion counted as damage

Found by an independent tester (model), as a lead.

**How it showed.** Syncs and migrations waited while their source rewrote an intact file of 0.3.0. In a simulator scenario that kept deferring the rewrite on every voter,
neither had begun after 30 s. It was not tried on real processes. By reading, backups, `verify` and the deletion of a retained copy waited too, and the scrubber skipped the file.

**Cause.** `RequestRewrite` lists the file among the damaged ones, and `HasDamagedFile` ignores `is_intact`.

**Fix.** Those callers use `HasReportedDamage`, which omits intact files. The code that schedules rewrites and their checkpoint still counts them.

**Insufficient by itself.** A conversion can restore the data of a loss marker. Until the next checkpoint, a migration would export the marker although the audit finds no loss,
and a retained copy with that data could be deleted. So a rewrite reports the file as damaged before it replaces a marker. That covers ordinary compactions too, which had the same gap.

**Tests.** `LostWriteScenario.PendingFormatConversionDelaysNoOperation` and `ConversionThatReplacesALossMarkerCountsAsARepair`. `DataLossScenario.ConversionThatReplacesARangeMarkerCountsAsARepair` covers that report for a range file.

**Cost.** A transfer that begins during a conversion sends the unconverted file, and its lease keeps that file on disk.
