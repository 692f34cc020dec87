# Bug 291: a client repeats a redirected block without its WATCH

**Found by** an independent tester (model), clients. Fixed in two steps. 0.3.0 has it, and so has Valkey after CLUSTER FAILOVER.

**Symptom.** A client watched and read a key, another one incremented it, and the primary was moved or the slot migrated. The first client's block then committed and overwrote the increment,
in 8 of 8 cases with ioredis and GLIDE.

**Cause.** The former primary answered the block with `MOVED`. Both clients send MULTI to EXEC to the new primary, where nothing is watched. `TRYAGAIN` has the same effect, because EXEC ends the watch.

**First fix.** A block on the slot of its connection's last WATCH gets no retryable error: its commands are `QUEUED`, and EXEC replies with null. The application starts again, and its WATCH gets the redirect.
That covers a refusal while queuing, at EXEC, and of a held reply.

**Two traps,** found by reasoning. A READONLY connection may watch on a replica, so it would get null for ever; the WATCH after such a null therefore needs the primary. And a block on another
shard's slot would never learn its redirect, so the rule applied only to the watched slot, which was [bug 406](bug-406-refused-block-loses-its-watch.md).

**Tests.** `RequestOrderTest.WatchedBlockIsAbortedInsteadOfRedirected`, `WatchedBlockOnADeposedPrimaryIsAborted` and `RetryOfAWatchedWriteOnAReplicaIsRedirected` fail without the fix.

**Cost.** A watched block that loses its primary takes one more attempt. A raw client that relied on `MOVED` within such a block now gets it from its next WATCH.

## Second fix: the block arrives on another connection

If the client learns of the new primary between WATCH and MULTI, or reconnects, the block arrives on
a connection that never watched anything. `test_watch_clients.py` tries five such events with ioredis,
node-redis, GLIDE and redis-py 7. Version 0.4 lost the newer write in 19 of those 20 cases. Now none
does: 5 end in a null reply, and 15 in `EXECABORT`.

### No exact fix exists

Take two runs. In the first, a client watches `k` on connection 1 and sends a block on connection 2.
In the second, one client watches `k` on connection 1 and gives up, and another one at the same
address sends the same block, as a plain one, on connection 2. In both, `k` changes in between. The
servers receive the same bytes on the same connections at the same times. The first block must be
aborted and the second must run, so any server is wrong in one run. The block need not even name `k`,
may come from another address behind a NAT, and may come after any delay. A server that never loses a
write would therefore have to abort every block for ever after one lost watch, or refuse WATCH.

What is left is to choose the errors. An abort is safe, so pinkv aborts whenever the block plausibly
belongs to the watch: same address, a watched key, 60 s. It also needs to know that the watch has lost
its connection. While the primary still sees that connection as open, a block on another one runs.
Otherwise every application that mixes both kinds of block on a key would get aborts in steady state.
[Bug 344](bug-344-lost-watch-is-not-recognized.md) narrowed that exception, and redirects every WATCH
on a replica.

### Part 1: a former primary answers a watching connection's reads

The commonest path was the client's own GET: its redirect moved the client. The former primary is a
replica now, so it answers with a read index. The client stays, and EXEC replies with null. WATCH
itself is still redirected, because a replica cannot log it. After any refusal on the slot the reads
are redirected too, or one could overtake a refused write of its pipeline.

### Part 2: logged watches

WATCH appends a record with the keys' digests and a hash of the client's address, and replies once it
is committed. Every copy keeps the open watches in a table, marks them as it applies writes, and
stores them in its checkpoints. A migration gets them with the checkpoint and the tail. The log has no
times: a primary treats every watch without a connection on it as abandoned, and logs its end after
counting 60 one-second intervals.

| Rejected (reasoned) | Why |
| --- | --- |
| A hidden key with a TTL for each watch | It would replicate and migrate for free. But SCAN, DBSIZE, backups and salvage would have to hide it, and it cannot tell whether the watched key has changed: no key has a version, and a member's write does not touch its key. |
| Shard properties | A batch for each update, and migrations do not carry them. |
| Counting every watch as modified after a move | Each check-and-set in flight at a planned move would get an error, even without a conflict. |
| Replying null | The callers of plain blocks never check for it. |
| Letting the first abort end the watch | On a busy key an unrelated block would use it up, just where it matters. |
| Ending the watch with a null reply | ioredis sends the block again if that reply is lost. The watch ends when the client sends more. |
| Abandoning a watch when its session ends | This was the first version. A session outlives its client while a reply waits for a commit, which is just when clients time out and send the block again. `BlockThatIsRepeatedWhileItsFirstReplyIsHeldIsAborted` lost the newer write. The end of the input counts now. |
| Redirecting a WATCH whose record is discarded | This was the first draft. The connection kept a modified watch that its client did not know of, so a later plain block would have got null. Like a write with an unknown outcome, it closes the connection. |

Not built: a former primary could tell its successor that a watch has ended with null. That would
remove most false aborts after a failover, but none after a migration.

### Costs

| Count, in the simulator | Before | After |
| --- | --- | --- |
| Round trips between copies for WATCH | 0 | 1 commit. A pipelined GET shares it |
| Log bytes for WATCH with one key | 0 | At most 48, plus the batch header if it is alone |
| Log bytes added to its block | 0 | At most 20, in the same batch |
| Work for each applied record | | One tree lookup while the shard has an open watch |
| Work for each EXEC | | One test whether the slot has an abandoned watch |

**False aborts.** `experiments/false_watch_aborts.py` runs 8 threads of check-and-set and 8 of plain
blocks through one redis-py 7 client, on 100,000 keys in two shards. It moves both primaries, or half
of the slots, and counts for 65 s. Each number is one run of 45,000 to 51,000 plain blocks.

| Keys of the two kinds of block | Aborted after failovers | After a migration |
| --- | --- | --- |
| Separate, Zipf 0.99 | 0 | 0 |
| The same, uniform | 0 | 0; 2 |
| The same, Zipf 0.99 | 20; 1,808; 4,235; 5,028 | 0; 3,657; 4,333 |

So aborts are rare unless a *hot* key is written both ways. If a watch on it is open at the move, that
address cannot write it in plain blocks for a minute: up to 11% of all plain blocks here. The guess
that false aborts would be rare everywhere was wrong. A shorter lifetime would bound the burst, but
would let a slow client overwrite data silently, so the error stays, and docs/clients.md says how to
avoid it. Six runs also counted the 5 s before their move, and had no abort.

After bugs [406](bug-406-refused-block-loses-its-watch.md) and
[452](bug-452-watch-conflict-aborts-plain-blocks.md), the last row had 42 aborts after failovers and 1,746
after a migration, and none before either (one run each, on a busy machine). That is within the earlier
range: those fixes do not concern a watch that is open at a move.

The first migration runs were useless, on version 0.4 too: redis-py sleeps once for each redirected
slot. The script now refreshes its slot map.

**Tests.** `WatchScenario` has a reset, a planned failover, a crash, power losses, a full sync and
migrations. In the random seeds, half of the watching clients of primaries follow a new primary before
their block. With the check removed (`ignore-abandoned-watch.patch`), 7 of the first 300 seeds fail.
