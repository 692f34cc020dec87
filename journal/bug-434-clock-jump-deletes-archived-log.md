# Bug 434: a forward jump of the clocks deleted the archived log

Found by an independent tester (model), archive. Fixed.

**How it showed.** The clocks jumped ahead by a week for one retention pass, and returned. A time from 90 s earlier was then refused. Such a jump also expires keys, so
that is when a restore is needed.

**Cause.** The horizon was the latest restorable time minus the retention, and that time had followed the jump.

**Fix.** The retention counts only time for which the archive has log objects. Even an idle shard writes one every 1.5 s, so a jump is one object, or one gap between spans,
that covers a long time. The pass bisects the longest log until each step is under a 64th of the retention, and moves the horizon back by every step that it cannot divide.

**Rejected, by reasoning.** A minimum count of log objects assumes their rate, and a busy shard writes many more than an idle one. A count of periodic backups or snapshots
keeps 25 to 100% more log at all times. The collector's monotonic clock does not survive a failover.

**Cost.** About 130 reads of headers per pass, on one shard. An outage or an `archive stop` looks like a jump, so the log from before it stays for that much longer.
A jump below 45 minutes, with the default retention, still shortens the oldest end by its length.

**Test.** `ArchiveScenario.JumpOfAllClocksDeletesNoRetainedLog`.
