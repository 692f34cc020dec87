# Bug 406: a refused block on another slot was repeated without its WATCH

**Found by** an independent tester (model), serving path, with stock ioredis.

**How it showed.** A client watched `balance` and then `limit`, which is in another slot of the same
shard. Its block on `balance` got `TRYAGAIN`, because the key was overloaded. ioredis repeated the block
on the same connection, and it overwrote an acknowledged increment: 90 instead of 1,100. A `MOVED` after
a planned failover did the same.

**Cause.** The first fix of [bug 291](bug-291-block-is-repeated-without-its-watch.md) replaces a
refusal with null only on the slot of the last WATCH. It feared that a block for another shard would
never learn its redirect, and excluded far more than that case.

**Fix.** A watched block gets null instead of every refusal, with one exception: the slot is another
shard's, its redirect is known, and the watch is unmodified. A modified watch may get null on any slot,
since the next attempt starts with a new one. A WATCH that fails no longer leaves an empty watch,
which could have given a plain block a null reply.

| Rejected (reasoned) | Why |
| --- | --- |
| Null for the slots that the copy owns | A slot that is being imported gets `TRYAGAIN` too, and is not owned yet. |
| Null once for a slot that has left since the WATCH | The next attempt is redirected, and runs unwatched all the same. A watch does not reach across shards. |

**Cost.** Such a block takes one more attempt, as on the watched slot.

**Tests.** `RequestOrderTest.WatchedBlockOnAnotherSlotGetsNullInsteadOfTryAgain` and
`WatchedBlockForAnotherShardIsRedirectedUnlessItsWatchIsModified`.
`WatchedBlockIsAbortedInsteadOfRedirected` had required the faulty `MOVED`, and now requires null.
