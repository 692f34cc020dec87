# Expiry by logged time

## Problem

Copies have different clocks. If each used its own, a client could see a key expire on one copy and then find it on
another, or find it again after a failover. That breaks P2.

## Options (reasoned)

| Option | Problem |
| --- | --- |
| Each copy compares with its clock | Keys reappear |
| A key exists until its deletion commits; a read of a due key logs the deletion | Reads become writes and need exclusive locks. Replicas serve due keys until the primary happens to visit them |
| Each batch carries a time, and a key is expired once a time at or past its deadline is committed | Chosen. One batch expires any number of keys on every copy |

A reply that treats a key as expired waits for such a time. Under write load the next batch carries it; otherwise
an empty batch is logged. Before it answers a read index, a primary with expiring keys logs its time if the last one is
over 10 ms old. A primary's time never falls below the logged time, and an import raises it to the source's.

The cost: if a primary's clock jumps forward and back, the shard's time stands still until the clock catches up.

## A case that the first design missed

`PERSIST` starts before the deadline and suspends on another key's disk read. Other writes log a time past the deadline, a
replica reports the key absent, then `PERSIST` commits and the key is back. The key's lock does not help, because time is
not a key.

| Option | Result |
| --- | --- |
| The primary's time stays below the earliest deadline among the keys of suspended writers | Built first, to avoid a retry, and wrong. The time belongs to the whole shard, so every other key outlived its deadline too, and a relative expiry set meanwhile was too early. Simulator seed 76952, one in 100,000, read a key at least 236 ms late during a disk stall. The manual even described this as a cost of long commands |
| The same, but requests wait while the time is behind | Reasoned. Correct, but one slow write stops every replica read of the shard, because a read index needs a current time |
| The time follows the clock, and aborts a writer when it reaches one of that writer's deadlines | Chosen. The server already repeats aborted transactions after a role change, so this removed code |

The repeated attempt sees the key as expired, so that key cannot abort it again. A write can still get `TRYAGAIN` if others keep creating
one of its keys with a TTL shorter than the write takes. A writer's earliest deadline is computed only when the clock advances while it is suspended.

## Active expiry

Deleting due keys only frees space, so it is paced: one bounded scan step every 0.5 ms while steps find many keys,
every 5 ms while some key may be due, otherwise every 100 ms. It skips keys with a lock or an overlay entry, whose deadline
may have been extended, and slots that are held or not owned. The last rule lets a key whose TTL was extended after a
migration's cut arrive whole.
