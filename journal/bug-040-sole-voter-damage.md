# Bug 40: one flipped bit on the only working voter blocked every sync

**Found by.** Independent tester (model), simulator seeds.

**Symptom.** All nodes ran, but the shard stayed down while both syncs retried.

**Cause.** The sync waited for the repair, the repair for a voter whose disk was lost, and the removal of that
voter for the sync.

**Fix.** A repair ignores superseded members. It still asks, but does not wait for, a voter whose node is
lost, or is down and drained. The value becomes a loss marker, and the syncs proceed.

**Rejected.** Marking the loss whenever no peer is reachable: a short outage would then spread a marker over a
value that still exists.

**Test.** `SoleVoterScenario.RepairDoesNotWaitForASupersededVoter`.

**Cost.** The value is reported as lost even if a `.retained` directory holds it, until bug 166's search finds it.
