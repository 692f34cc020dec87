# Bug 545: the remedy for `copy_missing` retired the node with the new disk

**Found by** an independent tester (model), storage, on real processes. It was a regression from the
fix of [bug 397](bug-397-empty-mount-point-counts-as-lost-disk.md).

**Symptom.** Four nodes lost power, and one returned with a new disk. `status` named
`drain-node n1 --disk-lost`. After that command, n1 was up, retired and empty, and `rebalance` gave it
nothing.

**Cause.** The command started a drain after every declaration, which was right while only a silent
node could be declared lost. The scenarios send only the internal declaration, and the one process
test had three nodes, which are too few for a drain.

**Fix.** If the declared node answers, the seed's reply says so, and no drain starts. The reason is in
`drain_error`, so the command of 0.5 starts none either.

**Cost.** Retiring such a node takes a second command, `drain-node NAME`.

**Test.** `test_declaration_for_a_running_node_starts_no_drain` in `test_hosts.py`.
