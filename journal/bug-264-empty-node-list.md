# Bug 264: `recover-shard` printed an empty list of nodes

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** "Acknowledged writes after that address, which only the copies on  can hold, are lost".

**Cause.** The list has the members without an open copy. There is none if `recover-etcd` had no copy of the shard.

**Fix.** The sentence then names no nodes.

**Test.** `LostHandoffScenario.TargetThatRebuiltEtcdLackedDoesNotEraseLaterWritesOfTheSource`, which fails without the fix.
`AcceptedLossScenario.RecoveryRefusesAnOlderCopyThanItsDryRunNamed` checks the sentence with a node.
