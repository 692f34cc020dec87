# Bug 213: a restore turned a lost key into an absent one

**Found by.** Independent tester (model), upgrades.

**Symptom.** A key's name was damaged on every copy, so GET gave `ERR data loss`. After a backup and a restore into the same cluster, INCR
returned 1. Version 0.3.0 does the same.

**Cause.** A restore computes each digest again from the key's name, and dropped a marker without one.

**Fix.** Under the same hash seed it keeps the stored digest. Another cluster cannot compute one, so there the whole slot is [lost](lost-slots.md).

**Test.** `BackupLossScenario.KeyWithALostNameStaysLostInItsOwnCluster`.
