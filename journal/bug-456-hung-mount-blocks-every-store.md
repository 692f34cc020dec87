# Bug 456: a hung mount disables every object store on the node

Found by an independent tester (model), outside contracts. Open; no fix has been attempted.

**How it shows.** Every call on the archive's mount blocks, as when the server of a `hard` NFS mount
is gone. The operator moves the archive to a healthy URL, but no log arrives there. With 144 shards
each node had 279 threads within 70 s; the estimate for four copies per node is two hours.

**Suspected cause,** from reading. `RunOnThread` abandons a blocked call at each timeout, and its
thread stays blocked. All stores share one pool of 256 threads.

**Proposed fix.** A limit per location, and no new call while an abandoned one to that location is
blocked.

**Tempting, but wrong** (reasoned). A larger pool only delays it.

**Test.** `tests/known_bugs/cases/hung_mount_blocks_every_store.py`, an expected failure that may
miss, because it depends on timing or load.
