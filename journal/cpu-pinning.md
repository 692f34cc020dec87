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
| That thread has a higher priority | The loop had to run in order to leave, so a real-time thread could hold it for a second, which is a failover | Another thread decides, and also unpins a runnable thread that has not run |
| No CPU is free | Moved every 100 ms | The delay before the next pin doubles, up to 30 s |
| Several nodes on one machine | Might draw the same CPU | Each pins where the kernel has put it |
| A busy sibling of the core, or remote memory, which cause no wait | Stayed for good | A pin expires after 2 s, and the kernel places the thread for 10 ms |
| `taskset`, or a cpuset that changes | Overwrote a thread's own mask. A cpuset that grew later was not used. | A thread with a mask of its own is left alone. Unpinning requests all CPUs unless the process has a smaller mask. |
| A CPU quota | | Throttling counts as waiting, so pins become rare (reasoned) |
| Threads that the loop starts | Reset their mask once they ran, on the loop's CPU | The creator resets it. The ring's kernel workers do not inherit it. |
| The load generator, which has the same runtime | Was pinned too | Only a node pins |

With a spinning process placed on a primary's CPU, the pin ended after 18 and 24 ms at normal
priority, 16 and 25 ms at nice -20, and 4 and 28 ms with `SCHED_FIFO`, including the `fork`. That was on
a machine with a load average of 45 on 32 cores, where the pins then became rare.

The first rule doubled the delay after every pin that ended early. One competitor per two seconds
would then have stopped the pinning, so now only pins of less than 500 ms count.
