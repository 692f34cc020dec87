# Bug 149: recover shard changes its choice

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** `recover-shard --accept-data-loss` took an older copy than its dry run had named, if that copy's node was paused.

**Cause.** Each run chose again, and treated a node that was silent for 750 ms as lost. Nothing connected the acceptance to the loss that
the operator had read.

**Fix.** The dry run stores its choice in the etcd key `recoveries/ID`, valid for the shard's current epoch. The accepting run refuses a
copy whose log ends earlier, or that is damaged where the named one was not. `--from-node` with another node, or a new dry run, overrides
it.

**Rejected.** A longer timeout only moves the limit, because a dead machine is silent too. Keeping the choice in a node's memory fails when
the two commands reach different seeds. Requiring `--from-node` would break existing scripts.

**Test.** `AcceptedLossScenario.RecoveryRefusesAnOlderCopyThanItsDryRunNamed`, which failed before the change.

**Cost.** A dry run that names a copy writes one etcd key, so it needs etcd. Older versions ignore the key.
