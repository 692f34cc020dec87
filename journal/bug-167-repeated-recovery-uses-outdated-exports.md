# Bug 167: the repeated `recover-etcd` built on the outdated one

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** After `outdated exports`, the operator repeated the runbook. It needed no `--accept-data-loss`, 200 of 200 keys were
absent, and the three current copies were erased.

**Cause.** The fix of bug 23 skipped its check on nodes without open copies. They answered as lost disks, so a stale copy was elected in a
far higher epoch. Any node that accepted the first recovery also saved its records, and the second run preferred those for their higher
`recovery_count`.

**Fix.** Every node checks the recovery's source. `recover-etcd` applies the same check to the exports, discards a recovery that one of them
refutes, and names it in the new `recovery_source` so that the nodes that accepted it can start. If stale copies have served meanwhile
without the current voters, it requires `--accept-data-loss`, and then makes them learners whose directories are kept. The new epoch is
above every exported one.

**Rejected.** The check on the nodes alone: a node that has not run since its export rightly passes it, and would still spoil the second
run.

**Test.** `test_node_without_copies_refuses_outdated_exports`, which failed before the change, and `RepeatedRecoveryTest`.

**Cost.** A node without copies that has seen later records than all exports exits too, so every node must be exported or declared as
missing. Two optional fields in etcd.
