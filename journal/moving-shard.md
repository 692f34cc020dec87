# Writes per core on a moving shard

## Problem

The figure was 5,900, at 20,000 requests/s: 100 µs of CPU time per request over all copies, against 10 µs in memory. We expected an order of magnitude from cold reads.
That was wrong. The result is 16,400, and the [roofline](../docs/performance.md#writes-per-core-on-a-moving-shard) about 32,000.

## Where the time went

At 30,000 requests/s on a busy machine, before any change:

| Node | Cores | Largest costs |
| --- | --- | --- |
| Primary | 0.87 | Half in the kernel. No function of ours above 2.3%. |
| Receiver | 0.62 | Copies and their page faults |
| Source | 0.36 | Wakeups, the socket copy, checksums |
| Other replica | 0.28 | Range merges (20%), wakeups, and the kernel worker for log writes (13%) |

The sync and the commits cost about a core at any rate. So the figure mostly follows the highest rate at which the p99 holds.

That rate is limited by the primary's loop. A request passes through about four turns, and near saturation a turn takes over a millisecond, most of it for 128 sockets (inferred from
the CPU costs and median latencies). Long background steps were not the cause: in 13 s at 50,000 requests/s, the six costliest kinds of step exceeded 1 ms four times, and never 1.3 ms.

## Each change alone

| Change | Own gain | Evidence |
| --- | --- | --- |
| [Packed section directories](section-list.md) | 53 of 312 MB; writes are no longer refused | The same data directory |
| [Two cache queues](value-cache.md) | 10 to 14% fewer value misses | Deterministic replay |
| [Score cache](score-cache.md) | A quarter fewer leaderboard reads | One run |
| [Loading a member before its lock](member-prefetch.md) | About 0.7 ms of leaderboard latency | One run |
| [Huge-page buffers](disk-buffers.md) | A quarter less disk write latency | One run |
| [Socket backlog in pieces](disk-buffers.md) | 13% of the receiver's profile | One run |
| [`wakeup-interval`](wakeup-interval.md) | 21% of the primary's CPU time below saturation, none at saturation | Three runs, busy machine |
| The same in the generator, a change to the benchmark | A fifth of the primary's kernel time | Three runs, busy machine |
| A seeding copy gets its log in 128 KiB chunks; the memory shares; the sync's ceiling at 1.35 instead of 1.6 times the gate | Not measured alone | |

Together, at an equal 25,000 requests/s and with the same generator, they and the group commit give 1.5 times the baseline's writes per core.

## What gained nothing

| Attempt | Result |
| --- | --- |
| Prefetching the index entries of all connections of a turn together | The index's share of the profile was 8.2 and 8.7%, against 11.5 and 8.5% |
| A commit interval of 3 instead of 2 ms | 14,600 against 15,800 writes/s per core, in a run that the host disturbed |
| `send-threads=1` | The median latency fell from 7 to 4 ms, but writes per core by 24% |
| A checkpoint every 700 instead of 210 ms, with a slower sync | 3%. The benchmark keeps its rule for the interval. |
| [Sharing one send between reads and writes](wakeup-interval.md); [sector-sized reads, the heap on huge pages](disk-buffers.md) | No gain shown |

## Open

- Single stalls of about 50 ms fail the p99.9 gate at any rate, in the baseline too. We did not find their cause.
- A connection parses no new request while it waits for a cold read, so a request can wait for two reads.
- Latency could not be measured on the shared machine, where the generator's own p99 lag was 2 to 5 ms, even with the data on tmpfs.
