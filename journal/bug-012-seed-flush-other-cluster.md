# Bug 12: FLUSHALL on a leftover node erased another cluster

Found by an independent tester (model), retries. Fixed.

**How it showed.** Three machines were reinstalled as a new cluster. FLUSHALL on a fourth node of the old one replied OK and emptied the new one.

**Cause.** The request went to a client port, and named neither cluster nor copy.

**Fix.** It goes to the peer port, whose handshake names both ([bug 10](bug-010-seed-flush-runs-again.md)). A primary refuses
`FLUSHALL WITHSLOTS`, so a leftover 0.3.0 node cannot erase a new cluster either. The user `node` may no longer run FLUSHALL.

**Rejected.** Refusing while the node reports `etcd_mismatch`: a node that cannot reach etcd never reports it. Adding both ids to the client
command would have duplicated the peer handshake, and the restore's protocol.

**Test.** `test_flush_spares_another_cluster_on_the_same_ports` and `SeedFlushScenario.PrimaryRefusesTheUnfencedRequestOfVersion03`.

**Cost.** The leftover node fails only after 20 s, because it cannot tell this from an outdated view.
