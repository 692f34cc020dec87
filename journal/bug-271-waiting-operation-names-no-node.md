# Bug 271: a waiting operation did not name the node or the reason

**Found by** a developer (model), from a script of [bug 37](bug-037-imports-never-freed.md) whose `migrate --wait` to a small disk did not end.

**Symptom.** Such a migration retries until there is room, as documented. But if the target's primary lacked the space, `status` and `--wait` named no node.
`remove-shard --wait` printed only "0 of 1 moves done", whichever voter lacked it.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| Only the refusals of replicas got their node's name | The primary's gets it too. A source without space for its lease reports `kUnavailable`, so that the receiver is not named for it. |
| `rebalance` and `remove-shard` omitted the details of their migrations and syncs | They repeat one, or name a sync while they wait for repairs |
| Only `replace-node` and `drain-node` named a new copy's node that is down | `add-shard` and `rebalance` do too |
| A drain did not name the receiver of a delayed sync, nor a queued migration its exporter | Both do |

**A target without a quorum.** An independent tester (model), moves, stopped two nodes of a migration's target. Its `detail` stayed empty, because only the target's primary writes it.
`status` and `operation` now name those nodes, also for the `remove-shard` or `rebalance`. For that, `operation` fetches the reports of the targets' nodes, which takes 750 ms if one is paused.
`SyncLimitsScenario.OperationNamesTheDeadVotersOfItsTargetShard` tests it.

**Rejected.** Failing the migration. Compactions, deletions and the other moves of a rebalance free space, and one failed migration fails its whole rebalance.

**Tests.** `DiskReserveScenario.OperationNamesTheTargetPrimaryThatLacksSpace` and `NodeTest.AShardAdditionNamesTheDeadNodeForWhichItWaits`. `OperationDetailTest` covers drains, replacements and rebalances.

**Cost.** None. Bug 37's script `imported_files_outlive_deletion.py` still times out, because it expects the migration to end without more space.

**A full node.** A copy that cannot be created has no sync operation, and an installed one reports no delay, so `detail` stayed empty. `status` and `operation` now name each
awaited node that is `disk-full`, or repeat why its copy is not open. These reasons are appended, so a rebalance keeps its count of moves.
Six cases of `OperationDetailTest` fail without that. `NodeTest` has a drain and an `add-shard`, and the script that showed it on real processes now gets the node's name.
