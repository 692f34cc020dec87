# Bug 467: resuming a transfer takes longer than starting again

Found by an independent tester (model), limits. Open; no fix has been attempted.

**How it shows.** The target shard fails over when 87% of a migration has arrived. The rest takes 18
to 27 s, where the first part took 12 to 13. On separate machines, a download of 88 s took 245 s to
resume, and `status` gave no reason.

**Suspected cause,** from reading. `Download::ReuseStagedFiles` verifies every staged file in the
lowest I/O class before it publishes its offer. Each replica waits for that offer, so the three
copies verify one after another.

**Proposed fix.** Publishing the offer first, verifying in the transfer's class, and reporting that
progress.

**Tempting, but wrong** (reasoned). Skipping the verification would bring back bugs 182 and 275.

**Test.** `tests/known_bugs/cases/target_failover_rereads_migration.py`, an expected failure that
may miss, because it depends on timing or load.
