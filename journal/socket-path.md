# Receiving and sending on io_uring

## Problem

Without pipelining, each request costs one receive and one send, which is likely the throughput limit.

## Single-shot against multishot receive

- **Single-shot:** one `recv` per message with `POLL_FIRST`, into a per-connection buffer that grows to
  256 KiB. Apply `experiments/single-shot-receive.patch` to commit `c56a39b13509` to build it. It copies once, like the other
  option; a version without that copy was not built, and should be better for bulk data.
- **Multishot:** one request per connection, with a ring of 128 buffers of about 16 KiB per loop. The
  bytes are copied out and the buffer is recycled at once, so a slow connection cannot exhaust the ring.

`runtime_benchmark --benchmark_filter=Echo`, server CPU microseconds per echoed message, loopback,
32-core AMD EPYC VM. **The load average was 55 to 105, so the absolute values are inflated.**

Six alternating runs decided nothing:

| Load | Multishot | Single-shot |
| --- | --- | --- |
| 1 connection, 300 B | 23, 44, 43, 65, 13, 64 | 43, 10, 15, 15, 14, 47 |
| 512 connections, 300 B | 18.8, 18.2, 17.4, 9.6, 12.9, 15.1 | 13.4, 21.1, 20.8, 10.8, 13.5, 13.1 |
| 4 connections, 256 KiB | 124, 110, 129, 128, 93, 108 | 45, 128, 123, 95, 226, 138 |

Running both at the same time on the same core gives them the same interference. Of three such pairs,
these cases finished within the time limit:

| Load | Multishot | Single-shot |
| --- | --- | --- |
| 1 connection, 300 B | 13.6, 13.7, 13.4 | 14.2, 14.3, 14.0 |
| 512 connections, 300 B | 8.4, 13.1 | 10.3, 16.4 |
| 4 connections, 256 KiB | 84 | 128 |

Multishot was chosen: it won each paired case, and an idle connection needs no buffer. The comparison
should be repeated on an idle machine. In a profile of 512 connections, 91% of the samples were in the
kernel, so only sending fewer packets can gain much more.

## Reasoned, not measured separately

- **Submission order.** Sockets send in reverse order of their first output in the turn, because
  replication batches are queued last. (Client sockets [now follow their input](tick-length.md#the-order-of-the-replies).) Disk operations follow the first 16 sockets. If more remain, an
  extra system call starts the disk early, so the commit overlaps with the replies.
- **More than one system call in a busy turn.** Recent kernels limit the deferred work of one call. The
  loop polls again while it gets full batches; otherwise that limit would also limit group commit.
- **Backpressure.** A multishot receive is cancelled when 512 KiB wait for the application.
- **`IOSQE_CQE_SKIP_SUCCESS` was rejected.** It saves one system call per request at low load, but no
  completion then says when the buffer is free.
