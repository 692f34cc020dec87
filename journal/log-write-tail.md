# The tail of a moving shard's log write

## Problem

A syncing shard should meet a p99 of 10 ms at 55,000 requests/s. On an idle VM, a tick of 4 ms gave 6.8 ms
at rest and 45,000/s, but the windows of a sync at 55,000/s had 10 to 13 ms in the median. **No change
here met that target, and none is in the product.** The method is that of [tick-length.md](tick-length.md).

## Where it waits

All four copies share one virtual disk, which appears to serve its queue in order and to complete it
in batches. One traced sync, from the block layer's tracepoints:

| Operation | Per second | p50; p99, ms | Time in periods of over 1 ms without a completion, ms |
| --- | --- | --- | --- |
| Write of 128 KiB or more | 418 | 0.89; 2.8 | 1,932 |
| Such a read | 378 | 0.97; 2.9 | 653 |
| Discard | 101 | 0.49; 2.5 | 491 |
| Small read | 15,452 | 0.68; 2.3 | 343 |
| Small write; flush | 1,400; 709 | 0.13; 2.0 and 0.06; 1.4 | 205; 143 |

That sync had its background work in the idle phase (below). A write passes that
queue four or five times: one or two cold reads, and the log's data, inode and flush. In its slowest 1%,
those periods covered 9 of 19 ms, and most stages took two to three times their mean.

Some syncs have a worse episode: in two of five runs, a pooled p99 was 150 to 470 ms. In the
one that was traced, large writes had a p99 of 55 ms, and single completions were 69 ms apart. We take
it for the host's throttling of its dirty pages. The benchmark's `min-transfer-rate` keeps the transfer
from yielding then.

## Options

`experiments/loop-switches.patch` applies to commit `93d9b4e8`. It has the switches and their driver,
as they ran on the busy machine.

**The idle phase.** Ticks fall on multiples of the wall clock, so every process knows when no client's
operation is at the disk. Large operations and truncations waited for that part of the 4 ms.

| Four syncs at 55,000/s on the idle VM | Write p50; p99, ms | Primary, cores |
| --- | --- | --- |
| No change | 6.7; 13.1 | 0.89 |
| They start between 2.6 and 3.3 ms | 6.5; 10.9 | 0.88 |
| Between 3.1 and 3.6 ms | 6.4; 10.6 | 0.85 |
| Writes and truncations only, between 2.1 and 3.1 ms | 6.7; 12.8 | 0.89 |
| Truncations only | 6.6; 12.0 | 0.88 |
| No phase, but operations of at most 256 KiB | 6.2; 10.1 | 0.86 |

The p99 follows the primary's cores, which these switches should not lower, so it may only show the
host's speed. In a traced sync the second row was no better than the first (14.3 against 13.8 ms): a
tick's stages took 6 ms there, so it had no idle phase.

**A bound on the bytes ahead.** A loop had one large operation in flight at most, in pieces. A download
otherwise has four of 1 MiB.

| Nine syncs at 30,000/s and 3 ms, on a busy machine with a saturated disk | Write p50; p90; p99, ms |
| --- | --- |
| No change | 9.7; 25.1; 20.0 |
| 256 KiB | 9.9; 26.4; 18.4 |
| 256 KiB, one in flight | 9.9; 26.0; 18.8 |
| 512 KiB, one in flight | 10.0; 24.6; 20.1 |

As above, the p99 is the median of the windows, and the other quantiles are pooled. Other programs'
operations dominated that disk. In one quiet sync there, the log write took 0.9 ms with and without the bound.

Pieces of 256 KiB are the best candidate: they were first in both tables, and
[an earlier trial](saturated-loop.md#what-gained-nothing) leaned the same way for 512 KiB. But they take
four times the operations, which a capped disk lacks, and one in flight would limit a disk with a long
latency. That is too much to pay for a gain within the noise. It needs more syncs on an idle machine.

## Kernel time

Shares of a profile at rest, at 50,000 requests/s and 4 ms, on a busy machine:

| Part | Primary, % | Prompt replica, % | What remains |
| --- | --- | --- | --- |
| Sends | 22 | 4 | One per connection and tick. Half of it is the client's receiving, which loopback runs in the sender. |
| Receives | 7 | 2 | A quarter is acknowledgements that `recv` sends after two small segments. Peeking would avoid them, for a second call of about the same cost (reasoned). |
| Wakeups and the ring | 8 | 19 | The replica wakes 950 times per second for 250 commits: the clock round, the batch, the write's completion, and 200 others. |
| Files and log writes | 3 | 15 | Mostly checkpoints, which that benchmark takes every 89 ms |

The longer tick removed a third of the commits. The rest is per packet or per commit, and nothing else
was changed. A worker that signals the loop while it holds the mailbox's lock costs the replica about 1%.
