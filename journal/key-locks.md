# Lazy key locks

## Problem

One thread runs a shard copy, but a transaction suspends when it reads the disk. Meanwhile its keys must not
change and other keys must proceed. Most transactions never suspend.

## Options

| Option | Result |
| --- | --- |
| Lock the shard or the slot during a read | Reasoned. One cold read stops every key of that slot; with hash tags that can be a whole application |
| Optimistic: load what is missing, then execute again | Reasoned. No locks, but a hot key that is cold once can retry without bound, a command over a collection larger than the cache never has all its blocks, and a script would run several times |
| Lock every transaction's keys | Measured: 90 ns for one uncontended key (`store_benchmark`, `LockUncontendedKey`), against 210 ns for a whole cached GET in the same run, on a busy machine |
| Lock on suspension, through a wrapper around each `co_await` | Reasoned. Every suspension point in the range index and in each command would have to use it, and a forgotten one is a silent race |
| Lock on discovery | Chosen |

A running transaction is an element of an intrusive list. Only one task runs at a time, so any other code that finds it
there knows that it has suspended, and takes its locks for it before doing anything else. A transaction that runs to
its end pays one list insertion and removal. Read-only transactions share their locks, so cold rank queries on one
leaderboard overlap. A request joins the queues of all its keys at once, which rules out deadlock.

## Replicas

A replica's writer is the applier. A batch that changes a suspended reader's key, or the collection that the key refers
to, waits for that reader. The first idea was to protect only collections that the reader had opened. That lets it see
a collection from a later batch together with the earlier logged time, so the collections are looked up from the keys.

While a batch waits, no new transaction starts; otherwise overlapping readers would starve it. This costs little,
because a new read needs a read index that includes the batch anyway. The price is that one long read on a replica
delays that replica's other reads until they are redirected. Versioned indexes would avoid it, at a cost in memory for
each key. Not built.

## Role changes

A suspended transaction is aborted, not destroyed. Discarding the range index's staged records at once would change
a collection under a suspended query, which the range index forbids. They are discarded when the last aborted transaction
has ended, and nothing is applied or admitted until then.
