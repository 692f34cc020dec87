# Bug 516: a loop of SCAN over the shards misses the slots that a relief has moved

**Found** in the documents, and shown by an independent tester (model), clients. **Open:** no server that moves slots can prevent it.

**Symptom.** An application scanned shard 1 to its end. While it processed those keys, the automatic relief moved slots from shard 0 to shard 1. It then scanned shard 0,
and lacked about 1,000 of 4,000 keys, without an error. A manual migration does the same.

**Cause.** A cursor's slot version covers one shard, from its first page on. The loop's next request is `SCAN 0`, often on a new connection, and carries nothing of the
earlier shards.

## Attempt: report the change once to each client host

A prototype failed the first `SCAN 0` of a host after a shard's slots had changed. On three real nodes, two loops from one host had scanned shard 1 when slots 0 to 999
moved there:

| Loop | Result |
| --- | --- |
| The first, on shard 0 | The error, as intended |
| The second, on shard 0 | 249 keys missing, without an error |
| A new loop, which nothing had disturbed | The error, from shard 1 |

So it was still wrong, and it broke correct programs after every move. It was discarded.

## Proof

Let n loops from one host scan shard 1 to its end and close their connections. A slot then moves from shard 0 to shard 1. Later, `SCAN 0` arrives at shard 0 on a new
connection. There are two histories with the same requests at the same times:

1. It continues one of those loops. The answer must be an error, or include the keys of the moved slot.
2. Those programs have ended, and it starts a new loop. An error is false, and the moved keys are another shard's.

The server answers both alike. Nothing bounds how long a loop processes its keys, and the server never learns that one has ended or which one got an error: a program
that retries looks like the next of the n. So an answer that is right in the first history must be given for ever. That leaves three servers:

| Server | Problem |
| --- | --- |
| Shard 0 fails every `SCAN 0` | No loop ever completes again. |
| Shard 0 lists every slot that it has ever owned | SCAN no longer covers one shard. Each loop processes those keys twice or more, for ever, and scanning a shard needs the others. |
| The slot never moves | No relief, resize or migration. |

Delaying the relief after a scan, or limiting the first two to a grace period, only narrows the window. A periodic scan would also keep a shard overloaded.

## What a client can do

Only the client knows where its loop begins and ends. `cluster_my_epoch` changes with a shard's slots ([bug 268](bug-268-glide-scan-misses-migrated-slots.md)), so it can
compare that on each primary before and after. `pinkv balancer pause` stops the reliefs meanwhile. GLIDE's cluster scan tracks the slots by itself: 2,457 scans across 302 moves and failovers were complete.

**Test.** `scan_loop_misses_moved_slots.py` in tests/known_bugs, an expected failure. It uses a migration, which takes seconds instead of minutes of load.
