# Bug 247: a pending format conversion counts as damage

Found by an independent tester (model), as a lead. Open.

**How it shows.** A sync waits while its source rewrites an intact file of 0.3.0. In a simulator scenario that kept deferring the rewrite on every voter,
the sync had not begun after 30 s. It was not tried on real processes. By reading, backups, migrations and the deletion of a retained copy wait too,
and report "the source is repairing a damaged file" or "the copy has damaged or lost data". `damaged_file` is not raised.

**Cause.** `RequestRewrite` lists the file among the damaged ones, and `HasDamagedFile` ignores `is_intact`.

**Proposed fix, not tried.** `OpenCheckpointSource` should wait only for real damage, unless the request pins the log. A migration must still wait:
a rewrite may replace a loss marker, which the older checkpoint would make permanent. `StoreRepair::StartRepairs` must still count intact files, to request their checkpoint.

**Test.** The expected failure `conversion_delays_sync.py`.
