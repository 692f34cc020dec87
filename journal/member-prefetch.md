# Cache misses on one large collection

## Problem

The first full-size `bench/main-job` offered 6,000 requests/s to one sorted set of 10 million members, and about 4,000 were served. Latency
grew until requests timed out at 30 s. No slot stalled for more than 0.2 s, so this was a queue and not a hang.

A command holds its key's lock while it reads blocks from disk. The whole leaderboard is one key, so its misses ran at a queue depth of one.
Microbenchmarks have one caller, and small cluster runs fit the cache, so neither showed it.

## Options

| Option | Result |
| --- | --- |
| More cache | Reasoned: the requirement is a set larger than memory |
| Locks per member | Reasoned: ranks, counts and deletion depend on all members, so every command would need a second locking level |
| Abort on a miss, load, and run again | Reasoned: covers every command, but needs a bound on retries and rolls back long commands |
| **Load while waiting for the lock** | Measured below |

| `bench/main-job`, steady phase, one run each | Writes/s of 18,000 | Write p99 | Timeouts in the planned phases | Load average |
| --- | --- | --- | --- | --- |
| Before | 15,890 | 6,554 ms, growing | 623,774 | about 20 |
| With the prefetch | 17,994 | 42 ms | 0 | about 100 |

The second run also had `min-transfer-rate`. Nothing moves in this phase, but that floor speeds up merges too, so the two gains are not separated.

## Choice

A command that finds its key locked looks up its member, and its rank if it needs one, in a transaction without keys. It discards the
result and then queues for the lock. Correctness still rests on the lock alone, and an uncontended command on a cached collection pays nothing.

On a collection much larger than the caches, an uncontended command does the same, because it would otherwise read the disk while it holds the lock. On the moving
shard, the leaderboard's median latency exceeded that of other keys by 1.4 ms without this (one run), and by 0.3 to 0.8 ms with it (eight runs at the same rate, with various settings).

- Only the first member of a single command is loaded. MULTI blocks, scripts and range commands are not covered.
- The misses of one connection are still serial.
- Under contention a cached member is looked up twice.

The [stages of a tick](input-tick.md) now load the members of all requests together, and only if they are not cached. The load before a lock remains for a request that finds its key locked.
