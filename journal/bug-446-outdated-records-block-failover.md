# Bug 446: outdated shard records block a failover without etcd

Found by an independent tester (model), elections. Open; no fix has been attempted.

**How it shows.** Both replicas' nodes lack etcd. One pauses for 5 s, and is demoted and promoted
again. When the primary dies, no write succeeds in 30 s, although the documented conditions hold and
two reachable nodes have the current record. Without the pause it takes 0.2 s.

**Suspected cause,** from reading. `CheckNoLaterRecord` rejects a log whose membership is based on a
later record than the copy knows. Only a starting node fetches records from its peers.

**Proposed fix.** A running node without etcd should call `FetchNewestRecords` too.

**Tempting, but wrong** (reasoned). Accepting the later base because the voters are equal would hide
a pending membership change.

**Test.** `tests/known_bugs/cases/outdated_records_block_failover.py`, an expected failure that may
miss, because it depends on timing or load.
