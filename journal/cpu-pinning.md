# Pinning a busy loop thread to its CPU

## Problem

A primary's loop sleeps several times per [tick](input-tick.md), and the kernel chooses a CPU at each
wakeup. At 45,000 requests/s it moved 90 to 150 times per second. Each move costs the contents of a
core's own caches, and the loop's user time is mostly cache misses.

A trial that pinned each loop to a random CPU saved the primary 0.09 to 0.11 cores on an idle 32-core
VM, and 0.5 to 3.3 ms of the p99. It was unsafe, and part of its gain might have been accounting: the
unpinned loop spent 22% of its time on the CPU of the disk's interrupt, and that kernel charges an
interrupt to the thread that it interrupts.

## Design

| Hazard | The trial | Now |
| --- | --- | --- |
| Another thread takes the CPU | Moved to a random CPU after 100 ms | Unpinned once it has waited 2 ms more than 3% of the time, checked every 10 ms |
| That thread has a higher priority | The loop had to run in order to leave, so a real-time thread could hold it for a second, which is a failover | Another thread decides, and also unpins a runnable thread that has not run. It allocates nothing: our first version did, and would have waited for a starved loop that held the heap's lock. |
| No CPU is free | Moved every 100 ms | The delay before the next pin doubles, up to 30 s |
| Several nodes on one machine | Might draw the same CPU | Each pins where the kernel has put it |
| A busy sibling of the core, or remote memory, which cause no wait | Stayed for good | A pin expires after 2 s, and the kernel places the thread for 10 ms |
| `taskset`, or a cpuset that changes | Overwrote a thread's own mask. A cpuset that grew later was not used. | A thread with a mask of its own is left alone. Unpinning requests all CPUs unless the process has a smaller mask. |
| A CPU quota | | Throttling counts as waiting, so pins become rare |
| Threads that the loop starts | Reset their mask once they ran, on the loop's CPU | The creator resets it. The ring's kernel workers do not inherit it. |
| The load generator, which has the same runtime | Was pinned too | Only a node pins |

With a spinning process placed on a primary's CPU, the pin ended after 18 and 24 ms at normal
priority, 16 and 25 ms at nice -20, and 4 and 28 ms with `SCHED_FIFO`, including the `fork`. That was on
a machine with a load average of 45 on 32 cores, where the pins then became rare.

A primary's cpuset was twice shrunk so that it lost the pinned CPU, and grown again. Each time all of its
threads had the new set afterwards, and the loop was pinned within it for 99% of the time. Under a quota of
0.45 cores that throttled it in 75 of 80 periods, it was pinned for 2%.

The first rule doubled the delay after every pin that ended early. One competitor per two seconds
would then have stopped the pinning, so now only pins of less than 500 ms count.

## Result

Switches alternated every 0.2 s on an idle 32-core AMD EPYC VM, with `bench/moving-shard --shard-size
1300MB --members 5000000`. The machine's cores are all CPUs' time less their idle time, so they
include the interrupts, the kernel's threads and the load generator, wherever those are charged.

| Five syncs at 55,000 requests/s | Primary, cores | Machine, cores | Write p50; p90, ms | Above 10 ms, % |
| --- | --- | --- | --- | --- |
| The earlier tick, unpinned | 1.045 | 3.74 | 5.3; 8.7 | 5.4 |
| The same, pinned from 15% load | 1.004 | 3.70 | 5.1; 7.6 | 2.4 |
| A tick of 4 ms, unpinned | 0.903 | 3.58 | 6.5; 10.5 | 11.9, with one stall of 100 ms |
| The same, pinned from 15% load | 0.892 | 3.50 | 6.2; 9.3 | 6.5 |
| **The same, pinned from 40% load** | 0.880 | 3.56 | 6.1; 9.1 | 5.6 |

**The gain is real, but a third of the trial's:** 0.01 to 0.04 cores of the primary, and the machine's
total falls by 0.02 to 0.08. The larger gain is the latency: 1.1 to 1.4 ms of the p90, which halves
the share above 10 ms. The trial chose a random CPU and so nearly always avoided the interrupt's, which
may be the rest of its gain. Here a pin lasted for one window only, and the first rule for retries applied.
As whole builds, the pin and the [longer tick](tick-length.md#the-interval) together gain 21% in a sync, and
the closed loop did 86, 97 and 95 thousand writes/s instead of 89, 80 and 72.

| At rest; one run of 5 or 6 s each | Unpinned | Pinned |
| --- | --- | --- |
| One serial client, writes/s | 1,100 | 1,110 from 15% load; 1,090 from 40% |
| 16 serial clients, writes/s; pinned and with the longer tick | 9,480 | 9,740 |
| The closed loop, writes/s; the same | 80,040 | 79,310 |
| Two CPUs per node, 20,000/s: primary; machine, cores; p99, ms | 0.60; 2.04; 4.6 | 0.58; 2.00; 4.3 |
| Two CPUs per node, 45,000/s, the same | 0.57; 2.56; 6.8 | 0.63; 2.48; 6.9 |

So two CPUs show neither a gain nor a loss. Pinning the replicas too gained nothing clear. The deciding thread wakes 100 times per second while any thread is pinned, and 10
times otherwise. No node ran on a machine whose kernel knows of sibling cores or of several memory nodes.

**The threshold is 50%,** and was 40% at first. Nodes of the throttled fleet take up to 0.47 of their two
cores at rest, so some could be pinned. Three such runs had a write p50 of 13.2, 13.4 and 11.1 ms, against
10.8, 11.5 and 12.2 before on the same machines, and no less CPU time. The host withheld more in all three
(0.25 to 0.33 cores against 0.10 to 0.23), so that shows no loss either. But a pinned thread cannot leave a
virtual CPU that the host delays, so without a gain such a node stays unpinned. That was not measured again.

**A failed measurement.** To separate the interrupt's share, the driver pinned the loop by its thread's
name, once to that CPU and once to another. The share above 10 ms rose from 15% to 59 and 44%. The read and send threads
inherit the loop's name, so presumably they were pinned to the same CPU.
