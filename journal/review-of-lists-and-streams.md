# Review of lists, blocking commands and streams

A model that wrote none of the code read c1503972, f70fd078, ebc94576, eeb39401, 4705058b and
5271afe7, and ran one-off probes on three nodes and two shards, on a busy machine.

## What broke

[Bug 375](bug-375-copy-keys-dropped-pending-entries.md), in `copy-keys`. Nothing broke in the server.

## What held

| Probe | Result |
| --- | --- |
| Random list commands against Valkey, alone, in MULTI and in scripts: pushes of up to 1,500, pops and trims on both sides of the tombstone threshold, up to 200 LINSERTs at one point, LREM, RENAME, COPY | 8,801 steps with equal replies and contents, across 30 migrations, handovers and crashes |
| The same for streams: three groups, deliveries of up to 2,000, claims, trims, XDEL, SETID, DELCONSUMER, DESTROY. XINFO STREAM FULL was compared every 25 steps. | 7,519 steps, across 32 such moves |
| `List::Rewrite` between other writes of a block and of a script, by LREM of 150,000 elements; 141 LINSERTs beside a 17 MiB element in a block; then a crash of all nodes | Equal to Valkey |
| A script pops, trims or pushes, reads both ends, and is rolled back at the member limit; then a push at each end | No element was overwritten |
| The same after FLUSHALL, and on a primary whose pops were discarded by an election and which became primary again | The same |
| LINDEX at both ends and inside, on a replica, after each of 3,000 pushes and pops | Equal to a model |
| A producer and 8 BLMOVE clients, which abandon 5% of their requests, across 23 crashes, handovers and migrations | 25,118 acknowledged elements, each stored once and in order |
| `BLPOP a a`, where the list appears by RENAME, COPY, RESTORE, LMOVE, a script or a block, or after FLUSHALL, an expiry or a key of another type | Woken within 50 ms |
| XREADGROUP and XAUTOCLAIM of 60,000 entries | Parts of 32,768 and 27,232, without a gap |

## Wrong guesses

- LMOVE pushes a view of the reply buffer, and may suspend first. The reply queue does not compact
  that buffer while it has a writer.
- A first waiter that does not read its pushes might stay awake and hold back every new request on
  its key. Pushes do not count as replies, and another client's timeout was on time.
- Two restarted replicas elected nobody while the primary was paused. That is documented: their
  disks may be old.

## Only read

- A push or pop at a lost end of a list meets a filler and fails, and `EndCache` is bypassed while
  the key space has losses. Repairs and imports clear it. **No list or stream test loses a block.**
- `DrainingScope` ends with its command, so a later XADD of the block is still refused. Within it,
  new consumers and XCLAIM FORCE count as removals, and can use up the space reserved for those.
- The 64 MiB limit of a read.

Not examined: overload's cancellation of a blocked request, restores from a backup beyond the
existing test, the parsers of RESTORE, and clusters of mixed versions.

## Changed tests

None is weaker. A test in `test_cutover.py` used a list as its example of a key that cannot be copied,
and now expects success; two others still check exit code 1. The tests that used a list as an
unsupported command or payload have another example. Celery's test now retries only on synchronous
connections, and keeps its assertions.
