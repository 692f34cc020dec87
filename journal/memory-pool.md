# Per-thread free lists for frames and buffers

## Problem

Each coroutine call allocates a frame, and each direct read allocates a 4 KiB-aligned buffer. A turn
allocates hundreds before it frees any, while glibc's thread cache keeps seven blocks per size.

## Measurements

`runtime_benchmark`, CPU nanoseconds per operation, three alternating runs on a 32-core AMD EPYC VM
with a load average near 60. Compare within a run; the absolute values are noisy.

| Operation | glibc | Pool |
| --- | --- | --- |
| Coroutine call, 256 tasks alive | 39, 13, 28 | 17, 8, 15 |
| 4 KiB `Buffer` | 224, 157, 201 | 69, 40, 52 |
| 256 KiB `Buffer`, each page written | 897, 721, 835 | 737, 472, 667 |

Wrong guess: 256 KiB buffers were expected to cost 64 page faults each, because they exceed glibc's
mmap threshold. The times show no faults; that threshold rises when a mapped block is freed.

## Decision

One pool serves frames, `Buffer` and socket buffers: classes of 64 bytes up to 4 KiB, then of 4 KiB up
to 1 MiB, with at most 8 MiB cached per thread. Power-of-two classes were rejected (reasoned): caches
account for a buffer by its size, so the rounding would be unaccounted memory.

The gain is tens of nanoseconds, small beside a socket operation. The larger benefit is that a socket
can return its buffers after every request, so an idle connection holds none.

`Buffer` still allocates its reference count with `malloc`. mimalloc was not measured. The pool caches
nothing under AddressSanitizer, where a use of a destroyed frame is the bug most worth finding.

## The capacity follows the memory limit

With 8 MiB per thread, a node with two threads and a limit of 64 MiB once peaked at 71 MiB while a sorted set of four times that size was
loaded and migrated. The threads now share 1/32 of the limit, at least 1 MiB each, and the heap is trimmed every 250 ms instead of every
second while it is near the limit. With both changes, four runs peaked at 56 to 59 MiB; their separate gains were not measured.
