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
not a key. Failing that commit would make callers retry. Instead the primary's time stays below the earliest deadline among the keys
of suspended writers. It is computed only when the clock advances while a writer is suspended.

## Active expiry

Deleting due keys only frees space, so it is paced: one bounded scan step every 0.5 ms while steps find many keys,
every 5 ms while some key may be due, otherwise every 100 ms. It skips keys with a lock or an overlay entry, whose deadline
may have been extended, and slots that are held or not owned. The last rule lets a key whose TTL was extended after a
migration's cut arrive whole.
