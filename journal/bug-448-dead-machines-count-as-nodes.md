# Bug 448: dead machines silently end failover without etcd

Found by an independent tester (model), elections. Open; no fix has been attempted.

**How it shows.** Two of four machines die over time, are repaired automatically, and get successors
with new names. `status` is healthy, with 4 of 6 nodes up. When etcd and a primary then fail, no
write succeeds in 30 s. After `drain-node` of both dead nodes the failover takes 0.1 s.

**Suspected cause,** from reading. `CountClusterNodes` counts every node that is not retired, and an
automatic repair retires none. So three live nodes are no majority.

**Proposed fix.** A condition for lost nodes without copies, and `drain-node` in the runbook.

**Tempting, but wrong** (reasoned). Simply not counting lost nodes is unsafe: they may be a
partitioned group that still renews its leases.

**Test.** `tests/known_bugs/cases/dead_machines_count_as_nodes.py`, an expected failure that may
miss, because it depends on timing or load.
