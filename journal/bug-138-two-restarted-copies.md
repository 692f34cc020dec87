# Bug 138: two restarted copies

Found by an independent tester (model), stress. Open; after a power loss no fix exists within the promises.

**How it shows.** After two copies restart together, the shard waits for the third.

**Cause.** The primary P and the replica A restart, and the replica B is absent. Neither copy is trusted, so the pair of
P and B is not sealed.

**Why no fix exists.** Three promises are involved: a shard commits with any one replica even without etcd, one disk may
be rolled back, and no acknowledged write is lost. Take two histories in which A and etcd are cut off for a while. In
the first, P and B commit a write W, as they must. Then all three stop, and P's disk goes back to before W. In the
second there is no W and no rollback. P, A and etcd are in the same state after both. Serving is required after the
second, and loses W after the first.

A second reading tried to refute this, and found that each way out gives up one of the three:

| Attempt | Why it fails |
| --- | --- |
| A marker of trust, a boot id or a counter on P's disk | It rolls back with the disk |
| P tells A or etcd before it commits without A | With both cut off it cannot, and every write would wait for the slower replica or for etcd |
| P records its log end in etcd when it stops | Safe, but only for an orderly stop. A crash or a power loss records nothing. Not built. |
| Ask the clients | They are not required to return, or to remember |
| A hardware counter outside the disk | Not available on the supported machines, and far too slow for each commit |

**Closest safe behaviour.** The shard keeps waiting, and `status` names the missing copy. The guarantees state the
exception. The runbook says that `recover-shard` from the last primary loses nothing if the operator knows that its disk
is current, which is the one fact that the nodes lack.

**Test.** `tests/known_bugs/cases/two_restarted_copies.py`, an expected failure.

**A second reader** (model) agrees for a power loss, but not for crashed processes: the acknowledged log end could be kept in shared memory outside the data directory, so that a
process of the same boot detects a rolled-back disk. As stated, that loses data:

1. P's process crashes on machine M, whose shared memory keeps the log end E.
2. P's volume runs elsewhere: on another machine, in another container, or under version 0.3. There P and B commit W.
3. The volume is rolled back to E and returns to M, which has not rebooted. P is trusted, seals with A, and W is lost.

That is one rolled-back disk, which the promises allow. The marker would also have to prove that no other process has run since, for example by an id that
each start writes to etcd before it acknowledges anything. It would have to be written before each acknowledgement, and follow each truncation. This is reasoning only:
that variant has been neither model-checked nor built, and the seal rule is unchanged.
