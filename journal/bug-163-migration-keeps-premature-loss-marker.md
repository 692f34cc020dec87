# Bug 163: a migration made a premature loss marker permanent

**Found by.** Independent tester (model), damage.

**Symptom.** Two copies of a value were damaged while the third was down. After a migration of the slot, the value stayed lost although
the third copy returned.

**Cause.** A repair does not wait for a demoted or lost copy, because the marker is replaced once that returns. The slot moved with the
marker, and the returning copy dropped its intact value with the slot.

**Fix.** The exporter audits its losses before it offers files to a migration. If the slots have a marker, every node of the placement
must be drained, or have a voter that has just failed to read the data. Until then the migration is queued, and names the node.

**Rejected.** Waiting with the marker instead: that brings back bug 40.

**Test.** `DataLossScenario.MigrationWaitsForTheOnlyIntactCopy`.

**Cost.** Such a migration waits until the node returns, is replaced or drained, or the keys are deleted.

**Without the fix.** With the exporter's audit removed, the test's read gets `ERR data loss`.
