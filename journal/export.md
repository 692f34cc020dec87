# The export to Redis

## Problem

Going back took a full copy with the writes stopped. Replaying the [change feed](change-feed.md)
into Redis is the obvious answer, and is wrong in two ways.

**The target expires keys by its own clock.** The feed is about two seconds late, and minutes during
the first load. A session that is renewed just before its deadline is gone when the renewal arrives,
and that change has no value.

| Option | Verdict |
| --- | --- |
| Set the deadlines at the end | The pause grows with the number of keys |
| Be the target's primary by PSYNC, so that it expires nothing | Not in cluster mode, nor on a managed service |
| Valkey's `import-mode` | Redis lacks it |
| Log the value with each renewal near a deadline | No bound on "near", and a disk read in EXPIRE |
| Remove each deadline shortly before it passes | Needs an index by time, and fails whenever the export is down |
| **Keep a local mirror, and load the key again** | Chosen. The data fits in Redis' memory, so it fits on a disk, and the first load needs a scratch store anyway. |

**The target loses acknowledged writes in a failover**, and a list's changes must not be repeated.
Each slot therefore has a position key, which a script compares and advances with its commands.
MULTI cannot compare without a round trip per slot.

## One repair for everything

The mirror and the target take the same events in rounds. At a round's end they must be equal, so
whatever went wrong is loaded from the mirror: a key after a failed command or a missing key, a slot
after a wrong position, a flush or undecodable log.

That hides bugs too. The first comparison with Valkey passed at once, and only counting the repairs
showed that an empty paged string was not created. The tests now assert those counts.

A restart loads everything again. Resuming would need the mirror at each slot's position in the
target, which is a download and a replay of the same order as the load, for much more code. The
price is that the way back is closed during that load.

A script declares its position key and a key that never exists. A slot that migrates refuses such a
script, so there is no ASK to follow, and the script can use undeclared keys and `CLUSTER
GETKEYSINSLOT`.

The position first gets a failure mark, which the script removes at its end. In the first version a
script that had failed, and whose reply was lost, passed as done when it was repeated.

XCLAIM creates no pending entry for a deleted stream entry. A scan adds temporary entries for those,
and trims or deletes them afterwards. RESTORE would be exact, also in the consumers' idle times, but
its payload is not bounded.

## Knowing that the last write has arrived

A signal to the process gives no answer, and a lag of zero never occurs. `--finish` sets a key in
the target with a lifetime of two seconds, which it renews, and a random id. The export ends once
every slot has passed a [log barrier](log-barrier.md) that it created after reading that id, and the
cluster has had no write for a second. So a forgotten writer makes the finish fail, instead of
losing its writes. The first version compared times, and lost writes (bug 425).

An export that was paused, while a second one finished, would find wrong positions and empty a live
target. So it checks a state key before it deletes anything, and the finish deletes that key. The
check must follow its new positions: before them, a delay could still let it overwrite those of a
finished target (`test_delayed_load_deletes_nothing_after_another_export_has_finished`).

## Measurements

`bench/changes`: three shards and three Valkey 9.1 primaries, all on one machine with a load of
about 50 on its 32 cores.

| | Result |
| --- | --- |
| Pause from the writers' stop to the finish, after 100,000 requests/s | 2.35, 2.35 and 2.66 s |
| Following that load | 0.24 cores, and a lag of 1.1 to 2.9 s |
| 1 million sessions and as many carts | 164,000 keys/s. 6.6 s of the export's CPU time, and 16.6 s of Valkey's |
| The same with a leaderboard of 1 million members, in one scan | 85,000 and 89,000 keys/s |
| That in 12 ranges of slots at once | 107,000 and 114,000 keys/s. Peak memory 510 MB. |
| A leaderboard of 10 million members | 36 s, of which Valkey used 30 s. Peak memory 366 MB. |

Valkey's CPU time is the limit: 8 µs per key, including Lua. Plain pipelines for the first load
would be cheaper, but need a second path for redirects and failovers. A scan goes in slot order, so
one alone kept one primary busy at a time.

The same tests ran once against Redis 7.4 and 8.8, and a smaller one against 6.2. Redis refuses a
field deadline after the year 4199, and lowers a group's `entries-read` to the stream's
`entries-added`.
