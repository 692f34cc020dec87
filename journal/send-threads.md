# Sending on other cores

## Problem

Without pipelining, 57% of a saturated loop is one kernel call, the TCP send of each reply. All of user space is about 27%. So pinkv and Valkey without persistence both stop
near 90,000 GET/s on one thread, and no change to our own code could lift the cart mix from 2.6 to 3 times the durable peers. Valkey with four I/O threads reached
215 and 242 k/s.

## Options

| Option | Verdict |
| --- | --- |
| Registered files, a registered ring | Reasoned: the descriptor lookup is 0.5% of the profile. |
| `SQPOLL` | Reasoned: one thread takes all kernel work, spins when idle, and excludes `DEFER_TASKRUN`. |
| Our own I/O threads | Reasoned: they could parse too, but connections would need queues and shared ownership. |
| **`IOSQE_ASYNC` on sends** | Chosen. io_uring's workers send, and the completions, cancellation and buffers stay as they were. |

A send goes to a worker if the turn has at least four sockets to serve, or if it has 32 KiB. A serial client therefore never waits for a worker to wake.

## Results

Three alternating runs of 1 to 1.5 s on an idle 32-core VM. CPU time is the primary's, workers included. [Performance](earlier-measurements.md#throughput) has longer runs.

| Send threads | `cart`, k/s | CPU µs | `set-pipelined`, k/s | CPU µs |
| --- | --- | --- | --- | --- |
| 0 | 74, 76, 67 | 13.1 | 314, 409, 426 | 2.3 |
| 1 | 104, 96, 87 | 19.6 | 522, 525, 490 | 2.7 |
| 3 | 173, 159, 144 | 15.6 | 343, 404, 377 | 3.3 |

With one worker, the worker limited the carts. The loop now sends by itself while each worker has 128 sends waiting. We expected a higher rate and got less CPU time:
94, 90 and 95 k/s at 15.2 µs, against 92, 108 and 90 k/s at 20.5 µs. With three workers it changed nothing measurable.

Pipelined SET gains much less. Its 1,024 outstanding requests each wait for one or two disk writes of 0.3 to 0.45 ms, and for a turn of the loop on either side of them.
With 4,096 outstanding and one worker it ran at 665, 632 and 592 k/s.

## Cancellation

Reading the kernel's `io_try_cancel` and `io_wq_submit_work` showed a race. A worker tests for a cancellation before it sends, and arms a poll if the socket is full.
A cancellation between the two finds no poll and returns `EALREADY`. Closing the connection of a client that never reads would then keep its descriptor and its
output forever. It was not observed, and no test can time it. Closing now also shuts down the sending direction, which fails such a send.

## First decision

`send-threads` was 0 by default. It costs up to 40% more CPU time per request, and the main figure of merit is writes per core. It suits a hot shard on a node with idle cores.

## By default

Only default settings count, so the loop now decides. It hands its replies over while its own CPU time, plus 8 µs for each send that it has handed over, exceeds 92% of a core, and only
if the process has a core for each such loop and its sender.

Kernel workers were replaced (reasoned): each of their completions wakes the loop, which is no longer saturated once they run. Our own threads take a burst as one job of nonblocking sends
and post one result. A full socket goes back to the ring, so nothing has to be cancelled, and the race above is gone.

One run each on an idle 32-core VM, with a threshold of 80%:

| Load | Without | With |
| --- | --- | --- |
| `cart`, 512 connections: k/s; µs on the primary | 55; 17.5 | 90; 22.1 |
| Pipelined SET, the same | 316; 3.0 | 412; 3.2 |
| Moving shard's load at 70,000/s without a move: write p99, ms; writes/s per core | 44, 24, 18; 33,000, 33,400, 34,400 | 18; 26,200 |
| The same at 40,000/s in a sync | 10.5; 18,500 | 9.2; 15,100 |

We expected the higher rate within the latency gate to pay for the extra CPU time. It did not: at 40,000 requests/s the bursts are small, and waking the threads cost 0.2 cores. So the
threshold is 92%, where the alternative is a growing queue.
