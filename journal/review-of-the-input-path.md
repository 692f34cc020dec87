# Review of the input path

A model that wrote none of it reviewed [paused](paused-input.md) and [staggered](staggered-input.md)
input. All figures are single runs on a VM with 32 cores and a load of 40 to 70.

## What broke

All of it was found by reading, or from one failing seed.

- [Bug 390](bug-390-timer-precedes-input-after-a-stall.md): after a stall, timers preceded input.
- [Bug 391](bug-391-congested-port-holds-a-multiplexers-replies.md): held replies of a multiplexer.
- [Bug 392](bug-392-immediate-retry-is-refused-again.md): an immediate retry was refused again.

## What held

**Order.** 200 clients sent pipelines of 2 to 70 `RPUSH` in several packets, and four of them
multiplexed. Three nodes with 0.3 cores each and two shards also had 1,500 to 2,500 pipelining
connections of `pinkv-bench`. Every 2 s a primary was paused for 0.3 to 1.5 s, a failover ran, or a
migration was started. The record was checked against the final lists: every acknowledged element is
at the index of its reply, no refused one exists, and no later write of a pipeline follows a refusal.

| Build | Acknowledged | Refused requests; pipelines | Violations |
| --- | --- | --- | --- |
| Before the fixes, 45 s | 445,261 | 39,286; 1,219 | 0 |
| With them, 60 s | 594,472 | 58,191; 1,856 | 0 |

So this check does not reach bug 390. In the second run, one multiplexer waited 3.1 s for a reply.

**Lost events.** A tick turns off only in a turn that also dispatches the postponed sockets, and their
list moves with the loop. Closing unlinks a socket. Unmuting re-arms its event, and TLS decrypts its
buffered bytes before it asks the transport. This was reasoned, and no request above went unanswered.

**Starvation.** One shard on a quarter of a core, with 5,000 serial clients at eight times its goodput:

| Probe | Median | Maximum |
| --- | --- | --- |
| `PING` on an open connection to the shard's port | 0.41 s | 2.4 s |
| A new connection to that port, with a `PING` | 0.53 s | 10.8 s |
| From `PUBLISH` on a seed port to a subscriber on the shard's | 0.02 s | 0.05 s |
| `pinkv status` | 0.14 s | 0.19 s |

No election occurred, and a planned failover took 0.7 s. Seed and peer ports share neither the late
queue nor the limit on accepts.

**TLS.** `bench/sale --shard-size 600MB --scenarios surge --factors 3.5 --bottleneck core --clients
serial --tls` kept 60% of the capacity before the fixes, and 56 and 63% with the first two. The 0% did
not recur, and is still not explained. The last two surges left 144 and 4 timeouts after 2 s, where the
first, which was 10 s shorter, left none.

**Section directories.** `ParseDirectory` has the same conditions as before. A new property test
compares it and `DropSlots` with a section-by-section model.

## Not examined

The speed of the fixes, the order check with TLS or stock clients, a sender whose packets a paused
socket's full buffer drops, and `CommitGroup` beyond reading its change.
