# Bug 317: a loss accepted without a dry run

Found by an independent tester (model).

**How it showed.** `recover-shard --accept-data-loss` gave up acknowledged writes although nothing
had named them. A dry run was binding only if there had been one. `recover-etcd --accept-data-loss`
accepted the losses of all shards, including those that a mistyped `--missing-node` or a forgotten
export had added since the refusal that the operator had read.

**Fix.** Both refuse a loss that no run without the flag has named.

- `recover-shard` already kept its choice in etcd. It now requires one for the current epoch. A
  better copy is still accepted. The same copy with a longer log is not: it has followed a primary
  since, so that dry run was about another incident.
- `recover-etcd` has only an empty etcd, so its dry run writes `named-losses` beside the exports. A
  loss is its shard, kind and nodes, and the revision of the saved records, so that a directory that
  is used again accepts nothing.

**Rejected.** A token that the dry run prints and the flag repeats needs no stored state, but changes
the command line of every script, including those that do run the dry run first.

**Tests.** `AcceptedLossScenario.RecoveryRefusesALossThatNoDryRunHasNamed` and
`test_unreadable_last_copy_of_one_shard_does_not_block_another`.
