# Bug 305: a backup through a seed without etcd missed a `recover-shard`

Found by a developer (model), from a lead of an independent tester (model), operator's tools. Fixed. The check that it bypassed was never released.

**How it showed.** The seed of `pinkv backup` had been cut off from etcd since before a `recover-shard --accept-data-loss`, whose survivor it still knew as the primary. The backup succeeded and replaced
the earlier one, which had the lost key, in 2 of 2 runs. With etcd reachable it was refused. If the primary in the seed's view was gone, the backup only kept retrying.

**Cause.** `PINKV RECOVERY-EPOCHS` answered from the node's own view, however old.

**Fix.** It confirms the view as the topology commands do, through etcd or the other nodes, and otherwise fails.

**Test.** `BackupLossScenario.SeedWithoutEtcdReportsAnAcceptedLoss` fails without the fix. On real processes the backup is now refused, in 2 of 2 runs.

**Limit,** by reading. A confirmation is valid for a second, so a recovery in the last second of a backup can still be missed.

**Cost.** A backup fails if its seeds reach neither etcd nor a majority of the nodes.
