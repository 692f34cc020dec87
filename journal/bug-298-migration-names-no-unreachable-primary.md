# Bug 298: a migration whose primaries could not connect named no node

**Found by** an independent tester (model), core.

**Symptom.** The target's primary could not open a connection to the source's. After 100 s, `detail` was only `timed out after 2000 ms`.

**Cause.** The error of the request became the operation's `detail` unchanged.

**Fix.** A failed request of the target to the source names both nodes. The migration still waits until the link works or the node is repaired.

**Test.** `MigrationDetailScenario.NamesThePrimariesThatCannotConnect` fails without the fix.

**Cost.** None.
