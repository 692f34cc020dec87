# Bug 87: a revoked migration loses its age

Found by an independent tester (model), migrations.

**How it showed.** The retry's lease had a later `start_time`, so it was the first to be revoked again.

**Cause.** The source keeps a lease's age and projection by its id, and each attempt must have a new import id.

**Fix.** A migration's new id inherits the history of the same holder's last unreleased request for any of its slots. No id is reused.

**Test.** `LeasePriorityTest.NextAttemptOfARevokedMigrationKeepsItsAge`.

**Cost.** None known. The age is still lost if the target's primary or the exporter changes, or the exporter restarts between attempts.
