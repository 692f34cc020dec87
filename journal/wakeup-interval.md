# Fewer wakeups and sends per request

## Problem

Below saturation, a loop woke up for nearly every request and disk completion. On these VMs one disk read alone takes 31 µs of CPU time, one of eight 7 µs, and one of
32 4.5 µs. At 30,000 requests/s the moving shard's primary used a whole core, although it serves over 80,000 in a closed loop. Sockets were 38% of its profile.

## Options

Unless noted: the mixed workload in memory at 40,000 requests/s, fixed groups of 2 ms, three runs on a busy machine, cores of the primary.

| Option | Without | With | Verdict |
| --- | --- | --- | --- |
| **A busy loop sleeps until 0.4 ms after the start of its last turn** | 0.70, 0.68, 0.71 | 0.56, 0.57, 0.52 | `wakeup-interval` |
| The same on the moving shard at 50,000 requests/s, idle VM, one run | 0.97 | 0.98 | A turn already takes longer than the interval there |
| **The same in the load generator**; the primary's kernel time | 0.39, 0.37, 0.39 | 0.32, 0.32, 0.27 | On loopback, the sender pays for waking the receiver |
| Reads wait for their group's commit, so that they share the send with writes | 0.60, 0.75, 0.72 | 0.75, 0.69, 0.62 | No gain shown: `experiments/shared-reply-send.patch` |
| The same on the moving shard, idle VM, one run | 0.97 | 0.92 | Too little evidence to change when reads are confirmed |

The interval applies only above four completions per interval (reasoned). A replica is below that, and sleeping there would add a wakeup that finds nothing.

It is off by default, because a closed-loop client waits for it up to three times per request: an earlier variant cost 16 serial clients 18% of their throughput
([group-commit.md](group-commit.md)).

The generator's interval is a change to the benchmark, not to the server. It applies to every product that `bench/moving-shard` measures, and its wait counts as latency.

The server's `wakeup-interval` is now the interval of its [input tick](input-tick.md), which delays only client input and is on by default. Only the generator still uses this mechanism.
