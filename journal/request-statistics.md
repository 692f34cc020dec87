# Request statistics and `pinkv top`

## Problem

While one key was hammered, `status` showed no rate or latency, `INFO commandstats` was empty, and `redis-cli --stat` printed -9223372036854775808 (its value for a missing
field, here `blocked_clients`). All statistics together may cost 2% of the writes per core. The request path is bound by cache misses ([input-tick.md](input-tick.md)), so
the budget is about one miss per request.

## Design

- **Exact counts** use two cache lines per request: one of the port, and one in a dense array by command. The store counts lookups next to the counter of cold reads.
- **Everything else is sampled.** A request is taken with probability 1/p and has the weight p. Each second, p becomes the power of two that gives 256 to 512 samples.
  In a burst it doubles after every 1,024. The first 8 requests of each command in a second have the weight 1, so a single slow KEYS is neither missed nor multiplied.
- **Latency** ends when the reply leaves the reply queue, after its commit. A flag in the padding of the held reply marks a sample; its data is in a list beside the queue.
- **Hot keys and slots** are computed on request from a ring of the last 1,024 sampled keys.

Only the chosen design was built. The other options were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Timing every request with the loop's cached time | That time stands still during a turn, so a cached read would take 0. A sample reads the real clock, three times. |
| Taking the reply time from the next turn | A timer per sample adds a turn, and changes the schedule of every simulator seed. For the same reason sampling has its own generator. |
| Every p-th request | Aliases with periodic pipelines, such as MULTI, HSET, EXPIRE, EXEC. After a burst, a countdown also takes minutes to run out. |
| One sampling rate per command | A dozen active commands need a dozen times the samples, or a single one gets too few for a p99. |
| Exact counters per slot | A cold line per request |
| A Space-Saving table of keys | Needs a lookup and an eviction per sample, and a decay. The ring needs one sequential write, and gives rates directly. |
| Kernel receive timestamps for the wait for the tick | A control message on every receive. A uniform part of the interval is added instead, which is right for open loops, and closed loops turn the tick off. |
| Error codes as the reply has them | A script can put a user's text there, which would reach the metrics port and make unlimited series. |
| One node collects for `top`, as for `status` | 180 handshakes per frame on a serving node, and no figures through a seed of version 0.2. The command polls the nodes itself. |
| The backup's time on the nodes that served it | Lost at a restart. It is a field of the cluster record, which version 0.2 ignores. |

## Cost

Three nodes and one shard on a busy 32-core VM, 100,000 keys, all cached, with `top` running and one scrape. Each row is one `perf record -g` of 6 s. A sample counts if any
frame, inlined or not, is on a line that this work added. That misses the lines of other code that the new code evicts. Rates on that machine were too noisy to compare.

| Load | Samples of the primary | Share of the primary | Of all three copies |
| --- | --- | --- | --- |
| Mixed, 14,000/s | 14,478 | 0.57% | 0.44% |
| Mixed, closed loop, 77,000/s | 25,255 | 0.57% | 0.35% |
| SET of 64 bytes, pipelines of 64, 76,000/s | 11,850 | 0.73% | 0.38% |

At 14,000/s the largest part is recording the samples' slots and keys, and at the higher rates it is the exact count.

## Accuracy

One frame of 5 s against the load generator's own open-loop figures for the same time, in ms. `top` mixes 40% reads and 60% writes.

| Requests/s | `top`: p50, p99 | Generator's reads | Generator's writes |
| --- | --- | --- | --- |
| 2,000 | 6.4, 24.3 | 1.8, 18.7 | 9.2, 27.6 |
| 14,000 | 4.8, 17.0 | 3.2, 15.0 | 6.7, 18.0 |

## What remains

The time that input waits in the socket behind a stalled request of the same connection is not seen; the stalled request itself is. `top` opens a connection to each node
for each frame. It has run against 180 mock nodes, and against three real ones with and without version 0.2.
