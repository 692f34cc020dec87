# Bug 102: dead node not repaired behind node without etcd

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** A dead node is never repaired while the node before it by name cannot reach etcd.

**Cause, from the tester's report.** Probing stops at the first node that answers, although that one cannot write its marks.

**Test.** `tests/known_bugs/cases/dead_node_not_repaired_behind_node_without_etcd.py`, an expected failure.
