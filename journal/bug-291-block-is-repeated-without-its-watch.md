# Bug 291: a client repeats a redirected block without its WATCH

**Found by** an independent tester (model), clients. Fixed in part. 0.3.0 has it, and so has Valkey after CLUSTER FAILOVER.

**Symptom.** A client watched and read a key, another one incremented it, and the primary was moved or the slot migrated. The first client's block then committed and overwrote the increment,
in 8 of 8 cases with ioredis and GLIDE.

**Cause.** The former primary answered the block with `MOVED`. Both clients send MULTI to EXEC to the new primary, where nothing is watched. `TRYAGAIN` has the same effect, because EXEC ends the watch.

**Fix.** A block on the slot of its connection's last WATCH gets no retryable error: its commands are `QUEUED`, and EXEC replies with null. The application starts again, and its WATCH gets the redirect.
That covers a refusal while queuing, at EXEC, and of a held reply.

**Two traps,** found by reasoning. A READONLY connection may watch on a replica, so it would get null for ever; the WATCH after such a null therefore needs the primary. And a block on another
shard's slot would never learn its redirect, so the rule applies only to the watched slot.

**Tests.** `RequestOrderTest.WatchedBlockIsAbortedInsteadOfRedirected`, `WatchedBlockOnADeposedPrimaryIsAborted` and `RetryOfAWatchedWriteOnAReplicaIsRedirected` fail without the fix.

**What remains.** If the client learns of the new primary between WATCH and MULTI, from the redirect of its GET or from any other request, or if it reconnects, the block arrives on a connection that never
watched anything. The tester saw that with redis-py 7 too. No server can tell such a block from a plain one. Failing the GET with a final error would close only one of those paths, and would break the
promise that a planned move causes no error. `watch_is_not_repeated.py` in tests/known_bugs shows it, and docs/clients.md names the safe alternatives.

**Cost.** A watched block that loses its primary takes one more attempt. A raw client that relied on `MOVED` within such a block now gets it from its next WATCH.
