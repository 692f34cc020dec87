# The heap on huge pages

## Problem

The primary of the moving shard spends 9 µs of user time per request, and no function has more than 3% of it. By source line, the samples sit on first accesses, and often on prefetch instructions
themselves. A prefetch does not wait for its data, but it does wait for its address translation, which takes two levels of page tables in a VM.

Large key tables and caches were on huge pages already. Everything else was on the 4 KiB pages of glibc's heap, about 90 MB on that primary: connections, request lists, the 16,384 `KeyTable` objects,
block indexes and filters, and every cache that is too small for pages of its own. A heap on huge pages had been [rejected twice](throughput-profile.md), but on pipelined loads, where one connection's
state serves 16 requests and the caches are large.

## Options

All figures are from a busy 32-core AMD VM, with a shard of 400 MB, 200 MB of `memory` and the mixed load at rest. Two clusters ran at the same time at 45,000 requests/s, one with each variant, and
`perf` sampled both primaries. Two clusters of nearly equal cost differ by up to 6% there.

| Variant | User µs per request, without; with | Verdict |
| --- | --- | --- |
| `glibc.malloc.hugetlb=1`, and the code on huge pages | 12.5; 12.1, at five times the sampling rate | Only 20 of 87 MB were on huge pages: `malloc_trim` splits them |
| A thread collapses the whole heap every second, without any trim | 9.95; 8.92 | Led to the design below |
| The same, and the code on huge pages | 8.84; 8.04 | |
| The code on huge pages, beside a collapsed heap | 10.00; 9.87 | Rejected. An anonymous copy of the code takes 16 MB per process, and profilers lose its symbols. |
| Another allocator | | Not tried. Every memory limit rests on glibc's behavior, and [jemalloc](memory-overhead.md) had a higher peak. |

In one process that collapsed and split its heap alternately, 23 times at 30,000 requests/s, **the user time fell by 10 ± 4%**, and the total by 3 ± 4%. The same test on a saturated loop showed no
change in the total, 1 ± 2%, presumably because its batches adapt.

On an idle VM it was timed only [together with the prefetching](second-prefetch.md#result), and the two lowered the user time by 13%.

## Design

The memory sampler's thread calls `MADV_COLLAPSE` on each 2 MiB frame of the heap that has been three quarters resident for 4 s. No event loop takes a huge-page fault, which can last
[10 ms](huge-page-reserve.md), and a sparse heap does not grow. A kernel before 6.1 refuses the call, and a node below 160 MiB does not make it.

A collapse took the sampler 2 to 16 ms, and blocked another thread's access to that frame for 0.7 to 3.3 ms. Touching and freeing a huge page just before lowered that only to 0.7 to 2.6 ms, and was
left out. There are at most five collapses per second, and none once the heap has its size.

**The trims undid it.** A trim splits every huge page with a free page in it. The first version had 16 to 78 of about 85 MB on huge pages, and collapsed them again and again.

| Trim | Before | Now |
| --- | --- | --- |
| On a nearly full node | Every 10 s | If two samples, 5 s apart, find more free and resident heap than 16 MiB plus 1/64 of the target |
| Above the resident target | At any excess | Beyond 4 MiB. The caches do not shrink further for that excess either. |

Both kinds had recovered 8 to 18 MB, which the next compaction took back. The second kind was also self-sustaining: after a trim the caches grew into the freed room, and the process passed its target by
0.1 to 4 MB about every 13 s.

## Cost

Up to 4 MiB of the reserve for bursts may be in use when one begins, and a full node keeps up to 16 MiB plus 1/64 of its memory as free heap that a trim would have returned for a few seconds. The cache
was 0 to 4 MB smaller in the runs above.

Each sample of the free memory holds the allocator's lock for about 3 ms, where a trim held it for up to 6. After a trim, the kernel keeps the rest of a split huge page until it needs memory, so a cgroup's
usage can exceed the resident size until then.
