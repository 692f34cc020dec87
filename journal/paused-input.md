# Paused input

## Problem

[Admission control](admission-control.md) left a shard with a saturated CPU unsolved (bug 335). Its
load has 3,200 connections that send one request per packet, time out after 1 s and reconnect. At
1.75 times the capacity the goodput was 0%, the node reached 313 of 256 MiB, and it still refused
requests 4 s after the surge.

All figures are single runs on a VM with 32 cores and a load of 50 to 200, whose disk was shared.
The nodes had a CPU quota or a high CPU share. Figures of the same setting differed by up to 40 points.

| Share of the process in the collapse | Cause |
| --- | --- |
| 23% `recv`, 4% `epoll_wait` | Every packet was read at once, although its connection then waited in a queue |
| 19% `SmallBufferMonitor` | Each measurement visited every connection, up to 50 times a second |
| 7% `LogWriter::RaiseTime` | It visits every running transaction, and thousands waited for one key |
| 3% `CancelAbandonedRequests` | Each closed connection polled |
| 4% for executing or refusing | |

We expected accepts and closes to lead. They were 3%. A request also waited twice: a connection
published its first packet early, and the later ones only after that batch had had its turn.

## Design

A port is **congested** once 16 connections have been waiting for 30 ms, or while it has started
2,048 requests that have not finished. Otherwise nothing changes.

1. A connection with input joins a queue, and its socket is **paused**. After a second packet it also
   leaves the epoll set, and `TCP_INFO` later tells when the last one came.
2. The scheduler resumes 64 to 512 requests at a time, so that a turn of the loop takes about 12 ms.
   Sockets are still read between turns, because a turn's time must follow its requests' arrival.
3. A started request counts for 100 to 200 ms only, so a held key cannot stop the port.
4. If the oldest request of a turn is late, all of that input is refused.
5. A connection that has waited 500 ms moves to a second queue. That gets one turn for every 24
   admitted requests, and whatever the first queue cannot use.
6. While clients abandon their input, the port accepts one connection per 128 admitted requests, and
   at least 50 per second. An abandoned connection is closed only at its turn.

The rule of pipeline order needs the time of an arrival, not that of its read. So the wait for input
ends when the socket reports it (`EndWaitForInput`).

## Steps

The load of bug 335, as a share of the closed-loop capacity:

| Step | Result |
| --- | --- |
| Paused sockets alone | 1% at 2×. Thousands of requests still waited for one key, and their memory evicted the caches. |
| A limit on started requests; a monitor that visits only busy connections | 33% |
| Clients that fit in free heap memory evict no cache | 59%; 66 and 82% with 400 MiB |
| Leaving the epoll set | 175,000 events/s became 14,000, but 46% at 3.5×: the younger part of every turn executed, so the wait rose to the timeout |
| Refusing whole turns | 93% at 2×, and 28% at 3.5×: closed sockets looped between muted and unmuted |
| That loop removed; late connections pass the limit on started requests | 68 and 107% at 3.5×, with no timeouts |

`bench/sale --bottleneck cpu` (a quarter of a core) at 3.5×:

| Step | 5,000 serial | 3,000 pipelining |
| --- | --- | --- |
| The above | 60% | 17% |
| Shorter turns; a list instead of a hash table of refused slots; a direct path for refusals | 38% | 12% |
| The second queue; fewer accepts while it lags | 67% | 31% |
| Idle connections are paused too; accepts are paid for with admitted requests | 64% | 43% |
| Closing at the connection's turn; the limit on accepts outlasts the congestion by 300 ms | 89% | 63% |

**Wrong guess:** that cheap refusals would suffice. For a serial client, a refusal needs the same
receive and send as an answer, and those were most of the 45 µs of a request. Only a client that is
left waiting costs nothing. The price is that some clients time out instead of getting an error.

Reasoned and not built: threads for accepts and refusals gain nothing under a quota. Serving the
newest first starves patient clients, and the second queue has most of its effect.

## An overloaded disk

Refusing a whole batch also refused its cache hits. A multiplexer or a single request is now refused
only if it would read. Goodput can then exceed the closed loop's, whose hits wait behind its misses.
A pipeline is still judged as a whole.

| 500 reads/s per node, 3.5× | Before | Now |
| --- | --- | --- |
| Serial; multiplexing | 90%; 111% | 281%; 221% |
| Pipelining | 83% | 110% |
| redis-py; ioredis; node-redis; GLIDE (300 reads/s) | 102; 98; 105; 81% | 147; 127; 125; 118% |

We did not isolate why pipelining rose. One GLIDE request failed later than 2 s after the surge.

Two defects appeared on the way. A disk that finished nothing for 100 ms set the predicted wait to 0,
so a stall admitted everything: `SerialClientsKeepTheirGoodput` failed for 4 of 12 seeds, and now for
none. And a read that was published in parts gave its later parts an arrival time of 0.

## What is left

`--bottleneck core` (one core), at 3.5×:

| Clients | Goodput | Limit |
| --- | --- | --- |
| Serial | 77% | Hardly any refusal or timeout. A request costs more among 5,000 connections than among 512. So the goodput after a primary's death never reached 90% either. |
| Pipelining, 600 MB in 187 MiB | 34, 42 and 64% | The connections take 23 MiB from a node whose caches are at their minimum already. With 300 MB in 200 MiB: 121%. |
| 32 multiplexers | 37% | About 2 µs per refused request, against 14 for a served one. `recv` alone takes 0.8 µs per packet, and 90% would allow 0.56. |
| Serial with TLS, 300 MB in 800 MiB | 50%; 64% once a congested port limits its handshakes | The clients were still connecting |
| Serial with TLS, in 147 MiB; 600 MB in 187 MiB | 50%; 0% | Four fifths of the connections exceed the memory, and repeat their handshakes. Measured before that limit. The 0% is not explained. |
| Multiplexers with TLS | 21% | |

The reproduction of bug 335, with 256 MiB, gives 40%: its connections take most of the caches. A
connection takes 5.3 KiB and is counted as 8.

At normal load, the functions of admission control and of the buffer monitor take 0.34% of the
primary's samples with 128 connections at 20,000 requests/s, and 0.15% with pipelines of 32. That
omits what is inlined into other functions.
