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
| A second ring for client receives, with an eventfd for wakeups at low load | Built: `experiments/input-ring.patch`. The kernel defers that eventfd's signal through RCU, by 15 to 30 ms. A serial client fell from 1,700 to 500 requests/s. A unit test that counts round trips in both modes found it. |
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
