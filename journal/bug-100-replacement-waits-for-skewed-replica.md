# Bug 100: `replace-node` never ended while another replica's clock was off

**Found by** an independent tester (model), replication.

**Symptom.** With one replica's clock 450 ms ahead, the replaced primary stayed as one of four voters, and the operation kept running.

**Cause.** Unsuitable successors were erased from the health map that also decided whether the shard is complete without its primary.

**Fix.** `IsPrimarySurplus` is evaluated before the replicas with wrong clocks are erased. It has no cost.

**Test.** `ClockConfirmationScenario.PrimaryIsReplacedWhileAReplicaHasAWrongClock`. Its first version checked only the state of the newest operation, and
passed without the fix. It now checks that the primary has changed.
