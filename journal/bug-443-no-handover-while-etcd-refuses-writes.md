# Bug 443: no handover succeeds while etcd refuses writes

Found by an independent tester (model), elections. Open; no fix has been attempted.

**How it shows.** etcd has the alarm NOSPACE, so it answers reads only. When the primary's disk then
hangs, the shard takes no write for the 30 s observed, although the primary asks for a takeover
every 2 s. After SIGTERM it exits as the primary. With etcd killed instead, the handover takes 0.9
s.

**Suspected cause,** from reading. `Replicator::RefreshForTakeover` judges etcd by a read, so the
replica chooses the takeover that reserves an epoch there. The reservation fails, and nothing falls
back to the takeover without etcd.

**Proposed fix.** Falling back after any reservation that fails without a conflict.

**Tempting, but wrong** (reasoned). Checking for the alarm would miss an etcd whose writes are slow
or not permitted.

**Test.** `tests/known_bugs/cases/no_handover_while_etcd_refuses_writes.py`, an expected failure
that may miss, because it depends on timing or load.
