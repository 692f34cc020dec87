# The flat request path

## Problem

Under the main job a connection brings one or two requests per tick. Each of them resumed a chain of
coroutines that had been suspended since the previous tick: the socket's `Receive`, the connection's
loop, its batch, the prefetcher, and later the sender and its wait for the barrier. Every frame,
every waiter in a run queue and every list was a cache miss, and the misses followed each other. No
function exceeded 2% of the profile. A probe that answered the same load from plain arrays spent
1.2 µs of user time per request, where pinkv spent 7.

## Design

A connection is a `RequestPipeline` with plain methods, and one `RequestScheduler` per port calls
each method for all connections in a loop.

| Stage | Before | Now |
| --- | --- | --- |
| Input | A task per connection in `Receive` | `Socket::TryReceive` and a listener, which prefetches the connection while the other sockets are read |
| Parse, prefetch | Each task parsed, and then waited for a shared prefetching task | One loop, in groups of 64 requests |
| Cold reads | A task per read, and one per batch | A count in the connection, and entries in the [loader's array](value-loads.md) |
| Execute | The connection's task | The scheduler starts the batch's coroutine inline. It usually ends without a suspension, and its frames are those that the previous connection has just freed. |
| Wait for the commit | The sender woke, made a frame, and joined a linked list that each acknowledgement walked | An entry in an array. The sender's task sleeps on. |
| Send | The sender's task | A callback from one pass over that array, which prefetches six connections ahead |

### One path instead of two

The plan had two paths: plain functions for commands whose data is present, coroutines for the rest,
and a simulator that compares them. We built one path. A request that has to wait simply suspends,
and its batch then belongs to its connection until it ends. Nothing is executed twice or written
twice, and admission, pipeline order, WATCH, effects and pushes did not change.

| Option for a request that must wait | Verdict |
| --- | --- |
| A second, plain handler for each hot command | Reasoned from the profile. What it would remove is two frames per request: about 300 of a SET's 4,300 instructions on the primary, and 1.5% of the samples of pipelined SET. The hash commands would need their logic twice, because a large hash suspends in the middle of it. |
| Start the handler, cancel it if it suspends, and repeat it in a task | Reasoned: a large value or a cold range would be read from the disk twice, and a command that yields would repeat its first step. |
| **Start the coroutine inline, and keep it if it suspends** | Chosen |

The cost was never the coroutines as such. It was that their frames were cold. A frame that is
allocated and freed within one loop stays in the first-level cache.

### Smaller decisions

- **Each connection keeps its own list of requests.** One array for the tick would have to live
  until its slowest read ends, so a hung disk could pin a large, uncharged array per connection.
- **Each reply keeps its own barrier.** With one barrier per tick, reads would wait for the log
  write, and a discarded batch would need the single barriers anyway. The pass over the array is
  about 0.3% of the profile.
- **Input is taken in the turn in which it arrives,** even behind a backlog. The rule of pipeline
  order asks whether input began to arrive before a refusal was sent, so a connection that
  waited in a queue before `TryReceive` could let a late request overtake a refused one.
- **A backlog has one task per eight connections,** and at least five. With one task, every long
  command would get as much time as all short requests together. In the test, 400 short requests
  beside 40 scripts take 11 turns, against 34 with five tasks.
- **Groups of 64 requests.** With 512, the profile of pipelined SET showed stalls on lines that had
  been prefetched. While requests read the disk, up to 512 are still prepared before any executes.
- **Members are grouped by key.** The old prefetcher needed three consecutive requests on one key.
  In the mixed load a cart command nearly always came between two leaderboard commands, so each of
  those took its cache misses alone.

## Results

An otherwise idle 32-core AMD EPYC VM; old and new alternated, and each cell lists the three runs in
order. "Old" is `5477e36f` with the sender's task woken for every reply. It already has the batch
gate, the array of cold reads and the array of barriers. The mixed load is `bench/moving-shard
--shard-size 1300MB --members 5000000 --moves rest`, under `perf` at 2 kHz. The other loads have
200,000 cached keys of 256 bytes, and windows of 2 s. All times are the primary's.

| Load | Figure | Old | New |
| --- | --- | --- | --- |
| Mixed, 60,000/s | User µs per request | 9.3, 10.0, 9.3 | 8.6, 7.8, 7.6 |
| | All µs per request | 19.6, 20.2, 19.9 | 19.6, 18.5, 19.1 |
| | Writes/s per core, thousands | 23.7, 23.2, 23.7 | 23.6, 24.8, 24.1 |
| Mixed, 100,000/s (overloaded) | User µs; all µs | 7.1, 7.2, 7.3; 12.9, 13.4, 13.4 | 6.8, 6.0, 7.0; 13.4, 12.4, 13.4 |
| SET, 64 × 16 | k/s; user µs | 311, 304, 360; 1.88, 2.14, 1.70 | 334, 402, 330; 1.65, 1.44, 1.77 |
| GET, 64 × 16 | k/s | 751, 628, 768 | 724, 807, 653 |
| SET, 512 × 1 | k/s; user µs | 132, 134, 137; 3.5, 4.5, 4.1 | 138, 169, 141; 3.0, 3.1, 3.5 |
| SET, one serial client | k/s | 1.8, 1.7, 1.8 | 1.9, 1.8, 2.0 |
| TLS, SET and GET at 60,000/s on 128 connections | All µs; user µs | 11.4, 11.5, 12.3; 4.7, 5.4, 7.8 | 11.1, 11.1, 10.2; 3.9, 3.6, 4.2 |

User time fell by a sixth in the mixed load, and the whole cost by 4%. **The estimate was 25 to 35%
more writes per core, so this is a miss.** The pipelined loads changed by less than their noise. No
mixed trial of either version met the latency gate on that VM: the p99 was 15 to 29 ms at 60,000/s.

### Each change alone

Only the total was timed on the idle VM. These are instructions per request under callgrind, in the
simulator, and shares of profiles from a busy machine at 30,000 to 40,000 requests/s.

| Change | Evidence |
| --- | --- |
| The scheduler, with the parser | Connection, parsing, staging, replies and loop: 14.9% to 11.9% of the primary |
| Prefetching the socket, the lists and the members by key | Those, with the commands: 23.3% to 22.2%, where the old path had 27.5% and 28.2% |
| The parser and a CRC that takes four bytes per step | 1,237 to 1,071 instructions |
| One throttle check per turn and 8 KiB of log | The check took 365 instructions per SET |
| One BIO table for all TLS sockets; no `SSL_pending` after a short read | They were 1.7% and 1.1% of a TLS profile |
| The callback for replies; groups of 64 | Not resolved by themselves |

## Distance from the floor

The primary at 60,000 requests/s on the idle VM, where 1% is 0.19 µs.

| Part | Old | New | Floor |
| --- | --- | --- | --- |
| Connections, parsing, staging, replies, loop | 14 to 15% | About 10% | With the next row, 1.2 µs of user time in the probe, on another VM |
| Transactions and commands, with the range index | 15 to 16% | 13 to 14% | |
| Client and peer sockets, kernel | 31 to 34% | 34 to 36% | Only fewer packets lower it |
| Cold reads: kernel; our code | 10%; 7 to 8% | 10%; 7% | |

We guessed wrong about what the old costs were. The probe suggested that suspended frames were most
of the user time. Removing them saved a sixth of it. What is left has no function above 0.9%, except
`memmove` and the key index's search, and `perf annotate` shows first touches of cold lines and
pages: a tick has about 180 requests, and the kernel's work between ticks evicts both code and data.
Several prefetch instructions stall themselves, which suggests TLB misses on the heap.

[The heap is now on huge pages](heap-on-huge-pages.md), and a batch's data is
[prefetched again](second-prefetch.md) before it executes.

Ideas that are left, by their share of that profile:

- A request searches the key index up to five times: to prefetch, to start its load, to test for a
  cold collection, and twice in its command. That is 2.5 to 4%, and 6% of pipelined GET. Passing the
  entry along needs a version that every insertion raises.
- TLS is still dominated by misses in OpenSSL's session, and its lookups of cipher parameters by
  name. Only a record layer of our own would avoid them.
