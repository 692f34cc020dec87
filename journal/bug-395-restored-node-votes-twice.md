# Bug 395: a node that was restored at another address voted twice

Found by an independent tester (model), elections, on real processes.

**How it showed.** A replica's machine reached neither etcd nor a spare machine, where a snapshot of its
disk started under its name. A partition then separated the primary and the spare from the others. Both
sides acknowledged INCR 2 to 400, and GET later returned 400 of 799, in 6 of 6 runs.

**Cause.** A silent holder does not keep its name from a directory that has its data, and the copy's
registration only changed its address. The old process never saw that, stayed trusted, and won an
election without etcd.

**Fix.** The incarnations of [bug 394](bug-394-resumed-process-keeps-its-vote.md), which has the
options and the cost. The third voter knows the new incarnation before that takes part. Its answer to
the old process's pre-vote shows it, and the old process exits. Exiting on etcd's word alone would have
fixed only bug 394.

**Tests.** `SecondProcessScenario.OldProcessWithoutEtcdWinsNoElection`, and
`restored_node_votes_twice.py` on real processes.
