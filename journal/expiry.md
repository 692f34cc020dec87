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
an empty batch is logged. Before it answers a read index, a primary with expiring keys logs its current time.
It once did so only every 10 ms, which was [bug 122](bug-122-expired-keys-visible.md). The time is the one that the shard's machines agree on, and it can go back: see [clock-jumps.md](clock-jumps.md).

## A case that the first design missed

`PERSIST` starts before the deadline and suspends on another key's disk read. Other writes log a time past the deadline, a
replica reports the key absent, then `PERSIST` commits and the key is back. The key's lock does not help, because time is
not a key.

| Option | Result |
| --- | --- |
| The primary's time stays below the earliest deadline among the keys of suspended writers | Built first, to avoid a retry, and wrong. The time belongs to the whole shard, so every other key outlived its deadline too, and a relative expiry set meanwhile was too early. Simulator seed 76952, one in 100,000, read a key at least 236 ms late during a disk stall. The manual even described this as a cost of long commands |
| The same, but requests wait while the time is behind | Reasoned. Correct, but one slow write stops every replica read of the shard, because a read index needs a current time |
| The time follows the clock, and aborts a writer when it reaches one of that writer's deadlines | Released in 0.2.0, and wrong for slow commands. A 0.1 s script on 200 keys that were due 50 ms apart restarted at each expiry until `TRYAGAIN`. With 5,000 keys 2 ms apart it once renewed 4,500. It remains the behaviour until every node is upgraded |
| The read index names the keys in use | Reasoned. A replica applies beyond its read index, so it would meet later times without their exceptions |
| Log each key in use | Reasoned. A script may touch keys that it has not declared |
| The time follows the clock, and the log gets a hold: a slot and the writer's start time | Chosen |

A hold is logged before the first batch whose time makes it necessary: when the time reaches a deadline of a suspended writer, or passes a
suspended script at all. That is at most one small record a millisecond, and none without such a writer. A replica that finds a key
of that slot with a deadline after the hold's time redirects. The primary has the locks, so it answers for other keys at once and
makes a read of a locked key wait. Other slots, live keys and keys that expired earlier are unaffected. Holds are in checkpoints, because a replica may restart during a script.

For undeclared keys, active expiry leaves alone what was alive at a running script's start, and the primary remembers which of those keys it has
reported as expired. Only such a key restarts the script: both answers cannot stand. A read-only script holds nothing. It restarts only if it
combines a key that has expired meanwhile with one that was written meanwhile, and then on the primary.

## Scans

KEYS and SCAN judged keys by the logged time, which then lagged by 10 ms, and listed a key 4 ms after its deadline in 16 of 20 tries. Using the
clock instead would omit a key whose extension is still uncommitted. So a primary's scan that meets a due key logs the time, waits for that
commit and looks again; it also waits for a hold. DBSIZE and CLUSTER COUNTKEYSINSLOT subtract the expired keys, and wait for a hold too.

## Active expiry

Deleting due keys only frees space, so it is paced: one bounded scan step every 0.5 ms while steps find many keys,
every 5 ms while some key may be due, otherwise every 100 ms. It skips keys with a lock or an overlay entry, whose deadline
may have been extended, and slots that are held or not owned. The last rule lets a key whose TTL was extended after a
migration's cut arrive whole.
