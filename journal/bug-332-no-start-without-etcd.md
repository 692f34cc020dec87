# Bug 332: a restarted node opened nothing without etcd

Found by an independent tester (model), outages. Fixed.

**How it showed.** While etcd was down, two replicas restarted 10 s apart. All three processes ran, and the shard stayed down.

**The aim.** A node that starts without etcd should be no worse than one that was paused and resumes while it is cut off from etcd, which the protocol
already tolerates. It differs in three ways:

| Difference | Answer |
| --- | --- |
| Its copies have lost their promises, and its disk may be old | They stay untrusted, and take their promise from the other voters |
| It has not registered, so nothing has checked its name, its cluster, or that etcd is not restored | It keeps trying. Until all of those checks have passed, its fence fails every read and write of a copy, and it creates no copy. |
| `recover-shard` may have counted it as stopped, or its disk may be declared lost | It needs the newest records of most nodes |

## Whose records

| Option | Verdict |
| --- | --- |
| Its own saved ones | They can be days old, on a replaced or drained node. They cannot show that the name was taken over (bug 310), or a recovery (bug 266). |
| Those of any one node | Two old machines that return together would confirm each other |
| The newest among most nodes | Chosen. The recovery fence rests on the same majority. |

A node answers from its saved records until it has a view, so the nodes of a site that has lost power can start each other. The survey first asks only for
versions, because the records of 240 shards from 180 nodes would be tens of megabytes for each starting node. It is repeated if the newer records name other
nodes. It is not repeated for any other change: the records of a cluster that reaches etcd may change faster than a survey ends.

The borrowed records also become the baseline of the rollback check (bug 136). An etcd that returns with older ones is rejected and reported, although
this node's own disk would not have revealed that.

The saved records now include the recovery records. Without them, a primary of a recovered shard would serve the slots of an uncertain handoff.
Operations are still left out, so a copy may discard the staged files of a migration, which costs a download.

## When

A node waits 1 s for its registration. It does not try to tell a slow etcd from a dead one: a registration is about ten requests in sequence,
and starting early costs only the survey.

**Limit.** A full sync creates a new copy, and registering that is a change of the members. So an empty disk, or one that is older than the primary's
log, waits for etcd.

**Tests.** `outage_test.cc`, and `test_outages.py` on real processes.

Three runs of 110 s on real processes stopped one, two or all four nodes at random, with SIGTERM or SIGKILL, while etcd came and went and one node returned with old
disks. They had 50 starts without etcd, and no counter lost an increment. Shards paused for up to 55 s, until etcd returned, because restarted copies alone cannot elect without it.
