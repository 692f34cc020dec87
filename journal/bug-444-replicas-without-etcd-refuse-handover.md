# Bug 444: replicas without etcd refuse an urgent handover

Found by an independent tester (model), elections. Open; no fix has been attempted.

**How it shows.** Both replicas' nodes have lacked etcd for about 20 s, while some peer has it. The
primary's disk hangs, and no write succeeds in 30 s. If no node reaches etcd, the handover takes 1.2
s.

**Suspected cause,** from reading. A node that alone lacks etcd declines the role, so that it stays
with a node that has etcd. `TakeOverRequest` does not tell it that the primary cannot stay.

**Proposed fix.** A flag in the request that the primary must leave, which lets the replica accept
without etcd.

**Tempting, but wrong** (reasoned). Without the check, two nodes that lack etcd could pass the role
back and forth.

**Test.** `tests/known_bugs/cases/replicas_without_etcd_refuse_handover.py`, an expected failure
that may miss, because it depends on timing or load.
