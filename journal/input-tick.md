# Serving requests in ticks and stages

## Problem

The primary's loop of the moving shard was 85% busy at 14,000 requests/s (60 µs per request) and saturated near 50,000 (19 µs). Every arrival, disk completion and
acknowledgement woke it, and each connection prefetched, read the disk and committed by itself. Batching existed only as settings that were off, because they slow closed-loop clients.

All figures are from 8-core VMs with the load generator on the same machine: 1.3 GB, 5 million members, 330 MB of memory, the mixed workload, windows of 4 s. The same binary on the
same VM varied by 25% between minutes, so shares of a profile resolve more than rates do. The VMs have no hardware counters.

## Design

1. **Tick.** Under load a loop reads its client sockets once per 2 ms, on multiples of the wall clock. Peer messages and disk completions still wake it at once.
2. **Stages.** The connections parse. One task prefetches the index entries and members of all of them. Each connection starts its cold value and member reads, one system call submits
   them all, and only then do the connections without a read execute. The stages change only caches, so each command's logic is still written once, and is correct without them.
3. **One commit.** The tick's group ends when its requests have executed. It waits for reads during 60% of the interval, and afterwards while they keep completing.
4. **No overlap at saturation.** The next tick waits for that commit, by one interval at most.

## Keeping client input from waking the loop

| Option | Result |
| --- | --- |
| One ring; sleep for a fixed time ([wakeup-interval.md](wakeup-interval.md)) | Every step of a request waits for the interval, and any system call runs all receives |
| A second ring for client receives, with an eventfd for wakeups at low load | Built: `experiments/input-ring.patch`, which applies to commit `d8e854b`. The kernel defers that eventfd's signal through RCU, by 15 to 30 ms. A serial client fell from 1,700 to 500 requests/s. A unit test that counts round trips in both modes found it. |
| Moving each socket between two rings at a mode change | Reasoned: 9,000 idle connections would have to move for every trial |
| **One edge-triggered epoll set, `recv` into one shared buffer** | Chosen. The ring polls the set only while the tick is off. Receiving is 4 to 8% of the profile, as before, and a serial client is unchanged (1,700/s). |

## Telling open from closed loops

A tick of 2 ms would cost 16 serial clients half of their throughput, and a server cannot see whether a client waits for it.

| Signal | Verdict |
| --- | --- |
| Half of the active connections have a request ([group-commit.md](group-commit.md)) | Reasoned: true at once for 16 multiplexed connections, which is the fleet |
| Outstanding requests against each connection's peak | Reasoned: a few threads that rotate over a pool look idle |
| Arrivals stop near the end of the wait | Reasoned: cohorts of a closed loop hide that until the interval equals their cycle, which already costs 30% |
| **Trials: 24 ms in the other mode, at most every 2 s, and compare the rates** | Chosen. It needs no model of the client. In the unit test closed loops keep 98% of their rate, and open loops tick 94% of the time at 5,000 requests/s. |

A saturated loop makes no trial: it is not waiting for its ticks, and a backlog from 24 ms without them would decide its p99.

## Each change alone

The first table is from the 8-core VMs, the second from an idle 32-core VM. Each cell is one run of 4 s unless it lists more. No mode moves data.

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Tick and stages | 14,000/s: primary µs per request; disk writes/s of all copies | 60, 58, 57, 63; 7,100 | 50, 51, 53, 53; 4,200 |
| The same | The same: median write latency, ms | 1.7 | 3.1 |
| The same | Closed loop: p99, ms | 83, 79 | 38, 37 |
| The same | One serial client; 16 of them, k/s | 1.3, 1.6; 12.3, 16.6 | 1.7, 1.7; 13.6, 12.8 |
| [More reads on a fast disk](read-limit.md#a-fast-disk), with the cheaper read below | Closed loop, k/s | 51, 54, 53, 56 | 68, 72 |

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Tick | 40,000/s: cores of the primary; writes/s per core of all copies | 0.96; 18,200 | 0.88, 0.84; 21,500, 21,600 |
| Tick | 70,000/s, the same | 1.01; 30,400 | 0.97, 0.94; 33,400, 34,400 |
| No overlap of ticks, and parsing before a connection waits for its turn | 55,000/s; 70,000/s: write p99, ms | 30; 24 | 23, 17; 24, 18 |
| 3 ms instead of 2 | 70,000/s: cores of the primary | 0.94 | 0.88 |
| The same with send threads | 55,000/s; 70,000/s; 50,000/s in a sync: write p99, ms | 12; 18, 31; 18 | 9.5; 12; 14. A thread above 75% load now uses 3 ms. |
| Replies in the order of their descriptors, so that one client thread gets a burst | 55,000/s: µs per request | 16.8 | 16.6. Removed. |

We expected the tick to halve the cost at a low rate. It saves an eighth, because at 14,000 requests/s over 128 connections nearly every request still has its own packet in each direction.
A send then costs 23 µs, of which 10 wake the load generator's thread. The tick saves wakeups and commits, and those were the smaller part.

A trace of the turns showed why requests waited for five of them near saturation. Once a turn's first millisecond was over, the remaining connections queued for their share and then went
through the stages one at a time, and the next tick's input arrived before their reads had started. Hence the last two design points. Background work without a backlog also took a third of
a busy loop whenever it ran, which the p99 sees; it now takes a seventh. That change was not measured alone.

### A cheaper read

| Change | Share of the primary's profile before | After |
| --- | --- | --- |
| `O_NOATIME` | 0.4 to 0.7% | 0 |
| No list update and no coroutine in the descriptor cache | 0.6 to 0.7% | Below 0.3% |
| One timer for all reply barriers | 0.2 to 0.5% | 0 |
| Frames, reference counts and small buffers from one huge page | 0.8% in `malloc` | Below 0.4%. Pinning a read buffer stayed at 0.9%. |
| glibc's heap on huge pages | | No gain, for the third time |
| Registered files and buffers | 1.2% and 0.9% | Not built. Loops move between rings, a stale registration would keep a deleted file's space, and registered memory counts against `RLIMIT_MEMLOCK`. |

## A longer tick before send threads

With the [batch gate](batch-gate.md), and before the flat stages and the larger caches, one binary
with run-time switches ran `bench/moving-shard --shard-size 1300MB --members 5000000 --moves sync` on
an idle 32-core AMD EPYC VM and its disk. Each row is one sync unless it lists more, so only large
differences count. The last two columns are the median and the p99 in ms, as the primary's loop saw them.

| Requests/s | Tick; send threads | Writes/s per core | Primary, µs | Write p99, ms | Tick's start to the group's end | Log write |
| --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 2 ms; by load | 15,400 | 23.9 | 8.4 | 0.9; 2.6 | 0.5; 2.3 |
| 45,000 | 3 ms; by load | 16,100 | 24.9 | 19.6 | 2.2; 4.0 | 1.1; 5.9 |
| 60,000 | 1.5 ms; by load | 20,100 | 20.7 | 26.8 | 1.2; 2.8 | 1.1; 7.4 |
| 60,000 | 3 ms; by load | 21,800, 22,100, 23,000 | 17.9 to 19.2 | 20.7 to 23.7 | 2.1; 4.1 | 0.9; 6.0 |
| 60,000 | **4 ms; by load** | 25,000 | 16.1 | 19.2 | 2.4; 5.5 | 0.6; 4.7 |
| 60,000 | 3 ms; none | 25,500 | 15.1 | 27.9 | 2.6; 6.0 | 1.6; 8.3 |
| 80,000 | 3 ms; by load | 28,100 | 15.0 | 76 | 2.5; 4.7 | 1.9; 7.9 |
| 80,000 | 3; 4; 5 ms; none | 33,400; 32,100; 29,700 | 12.0; 12.1; 13.4 | 100; 274; 2,800 | | |

Send threads cost 3.6 µs per request at 60,000/s, and a tick of 4 ms saved most of that at the same
p99. So a thread now doubles its interval at 85% load, and starts send threads at 92% as before. That
policy itself was **not measured**. [tick-length.md](tick-length.md) has the current one.

| Also tried | Result |
| --- | --- |
| A group waits for reads during 30% or 90% of the interval | No change: a p99 of 17.5 and 16.4 ms, against 15.8 |
| Both replicas get every batch at once | 0.06 more cores, and no lower p99 |
| The next tick waits up to 1 ms for a commit in flight, so that replies do not wait for its first turn | Undecided. On a busy machine, equal variants differed by 5 times. `experiments/tick-switches.patch` has it. |
| One send thread per burst | Undecided, for the same reason |
| A search for long steps, by the CPU time of each resumption in a sync at 45,000/s | About one per second exceeds 1 ms on the primary, and fewer on the source. They do not explain the p99. |

We expected the latency limit to leave room for a longer tick. It leaves none: only 30,000/s passed.
The limit is reached long before the CPU is, so the figure depends on the p99 of the log write. That
rises with the loop's load, and we did not separate the disk from the loop's delay in noticing it.

A replica took 2.8 µs per request at rest with a delayed feed, and 4.2 as the prompt one, on a busy
machine at 60,000/s. The former's profile is flat: 15% applies, 10% merges ranges, 15% flushes and
compacts values, 12% sleeps and wakes, 10% does I/O and 5% faults pages in. Applying takes 0.7 µs per
write, against an estimated floor of 0.3 µs for its cache misses, so the gap is about 1% of the three copies' time on each replica.
Nothing there was changed.

## What remains

The primary at 70,000 requests/s on the 32-core VM, with send threads: 17 µs per request, in a profile.

| Part | µs per request | Floor | Why |
| --- | --- | --- | --- |
| Sending; receiving | 4.3; 1.4 | 2.3 together | 0.6 packets each way per request. The floor assumes 148,000 requests/s, where a packet carries three. |
| Wakeups, interrupts, the ring and other kernel work | 2.0 | 0.3 | Half of it comes with the send threads |
| Cold reads: kernel; our code | 1.7; 1.6 | 1.2 together | 0.30 reads per request at 11 µs each. The aim was 8 µs, and 0.21 reads. |
| Connection, parsing, stages and replies | 2.1 | 0.7 | Cache and TLB misses on each connection's state |
| Transactions, commands and the range index | 2.8 | 1.3 | No function above 0.7% |
| Applying, logging, flushing and merging | 1.1 | 0.6 | |

The loop is not saturated at that rate, but the p99 is 12 to 30 ms. In a trace it came from periods of about a second in which the same work took 40% longer, with no long step and little background I/O.
We take them for a busy sibling of the core, which the guest cannot see. In a closed loop every variant stopped at 32,000 to 36,000 disk reads per second, which is probably the virtual disk's limit.
