# Several event loops on one thread

## Problem

At the user's rate of 8,300 writes/s per shard, three nodes with four shards used 2.9 to 3.1 cores on one VM: over 50 µs per request. Each copy had a thread, and paid for its own wakeups,
system calls and disk submissions. A copy was also tied to its thread for life, so on two cores two primaries could share one while the other ran only replicas.

With a draft of the [input tick](input-tick.md), `--threads=1` used 1.40 and 1.69 cores where the default used 2.26 and 2.27. So one thread is worth a third, but a hot shard needs a core of its own within milliseconds.

## Options

Only the last was built. The rest is reasoned.

| Option | Against |
| --- | --- |
| Keep the threads, and align their ticks | Done by the tick. It leaves one sleep, one submission and one virtio notification per copy. |
| Pin lightly loaded threads to one core | Saves the wakeup of an idle core, but no system call. The kernel's time slices are as long as a tick, and another process may want that core. |
| Close a copy and open it on another loop | Reloads its index: seconds to minutes |
| A ring per copy, and one thread that polls several | A system call per ring. A ring with deferred task work belongs to one thread for good. |
| One ring per thread; a loop cancels and drains its operations before it moves | The pause is that of the slowest operation, an fsync or a throttled read, plus a cancellation per connection |
| **One ring per thread; pending operations stay, and the old thread forwards their completions** | A forwarded completion costs a copy and a wakeup, once per operation |

An `EventLoop` has the executor, the sockets, the files, the tick and the epoll set of its clients. A `LoopThread` has the ring and sleeps for all of its loops. Client sockets move with the epoll set, so 10,000 connections move as fast as one. A peer's multishot
receive is cancelled when it next delivers, and starts again on the new ring. The code above `Runtime` did not change, and the simulator does not see the difference.

## When to move

`LoopBalancer` gets each busy thread's load every 40 ms: the larger of its CPU time and the real time of its turns, so that a preempted thread counts as busy.

- A thread gives loops away at 92% in one window, or at 72% on average. It keeps its busiest loop, and prefers a thread that is in use to waking another. Each step halves the load, so 32 saturated copies have their own threads within 0.4 s.
- Two threads merge if their loads add up to 85%. That is above 72% on purpose: a merge saves about a quarter, and with a lower bound a node would never return to one thread after a burst.
- A merge that is undone within 2 s doubles the wait before the next, up to 32 s.

## Traps

- **Another loop's turn looked like I/O time.** The executor gives background work as much time as the I/O between two turns took. Two loops would have raised each other's share up to the 4 ms bound. A loop's stopwatch now stands still during the others' turns (reasoned, before the first run).
- **A late cancellation can hit a stranger.** It travels to the old thread as a message, and by then the handler's address may belong to a new operation. The ring's user data therefore carries 16 bits of the binding.
- **Time must not go back.** A thread takes arriving loops before it reads the clock.
- **That order lost a wakeup.** The poll before an expired timer could consume the mailbox's signal after the mailbox had run. The thread then slept with queued functions, and later posts signaled nothing. 99 cluster tests with a random move every 3 ms had passed,
  because a node always has another timer. Rereading the loop found it, and a test that aims a post at that microsecond hung three times out of three.
- **ThreadSanitizer would have seen one thread.** Under it, a node moves a random loop every 3 ms.

## Results

`bench/fleet local` at 8,300 writes/s per shard on one 8-core VM, 30 s each, in this order three times. "A thread per copy" is the same build with the balancer disabled. In parentheses: the cores that the hypervisor withheld.

| Writes/s per core | First | Second | Third |
| --- | --- | --- | --- |
| Packed | 30,950 (0) | 26,440 (0.01) | 23,930 (0.3) |
| 0.2.0 | 11,160 (0) | 11,360 (1.0) | 11,410 (1.0) |
| A thread per copy | 24,560 (0) | 21,500 (0.09) | 25,750 (0) |

Packing alone gains 26% and 23% in the first two rounds. The third shows a loss of 7%, but its packed run had a busy host and the other did not. Two pairs on an earlier build gave 26% and 18%, the first with a busier host for the unpacked run.
The worst shard's p99 was 8.5 and 9.7 ms packed, against 8.5 and 9.6. The guess from the early `--threads=1` runs, a third of the CPU time, was too high: the delayed feed and the longer tick had since removed some of the same wakeups.

All changes together give 2.1 to 2.8 times 0.2.0, short of the 3 that needs 0.98 cores. Version 0.2.0 costs the same on a busy host, because it batches more when it is late; a loop that already batches per tick only gets slower.

What remains, from a profile at 1.3 cores:

| Part | Share |
| --- | --- |
| The kernel | 50% |
| Of it: returning from sleep, 1,200 to 1,400 times per second and node | 7.5% |
| Of it: `_raw_spin_unlock_irqrestore`, in an earlier profile mostly the wakeup of a loopback receiver | 6.3% |
| Of it: notifying the virtual disk | 3.3% |
| pinkv; no function has more than 2.3% | 45% |
| The memory sampler's thread | 1.6% |

A thread wakes about three times per tick, for a chain of input, disk and acknowledgement. Fewer wakeups need a longer tick, and the p99 is already within 1.5 ms of its limit.

Packing does not slow clients that wait for each reply. Writes/s per shard in memory, two runs each, on a noisy VM:

| Connections per generator and primary, depth 1 | A thread per copy | Packed | Cores |
| --- | --- | --- | --- |
| 1 | 299, 272 | 437, 307 | 1.7 against 1.2 |
| 2 | 520, 530 | 418, 502 | 1.8 against 1.2 |
| 8 | 1,191, 1,288 | 1,708, 1,630 | 1.6 against 1.2 |

## Defaults within a cgroup

`threads` already followed the affinity mask. It now also follows the CPU quota, rounded up, of the cgroup and all its ancestors. `memory` is at most 85% of their lowest limit, because a cgroup also counts socket buffers and page tables. A larger limit does not raise
the default of 2 GiB, since other processes may share the cgroup. `pinkv local` divides the limit among its nodes. The tests use directory trees in the kernel's formats; no node was run inside a cgroup with a limit.
