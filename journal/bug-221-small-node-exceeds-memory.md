# Bug 221: a small node exceeds memory during a migration

Found by a second reader of the tests (model).

**How it showed.** On a loaded machine, 2 of 12 runs of `test_sorted_set_larger_than_memory_migrates` peaked at 67 and 78 MiB, with `memory` at 64 MiB.
It repeated in all four runs with three cores, pauses of 200 ms, and five migrations instead of one.

**Cause.** Such a node keeps only 9.6 MiB for bursts, and three things use more:

- A busy event loop moves to a second thread, which has its own glibc arena and cannot reuse the first one's free memory. The second arena reached 20 MiB beside 30 MiB.
- Freed I/O buffers stay in the heap until the next trim, up to 250 ms later. One arena had 36 MiB resident, with at most 22 MiB in live blocks of 2 KB or more.
- A fast transfer uses frames of 1 MiB. While a peer is paused, the relay queue, each stripe and each disk write hold some: 9 MiB in one profile.

**Fix.** A node that starts with less than 160 MiB uses one arena, maps blocks from 128 KiB on separately, and keeps frames and background steps at 256 KiB.

| Variant, under the pauses above | Peak of the three nodes, MiB |
| --- | --- |
| Before | 73, 88, 68, 72 |
| One arena | 76 |
| Also mapped blocks from 128 KiB on | 61 |
| The same from 64 KiB on, with a trim threshold of 128 KiB | 54, but the load took 45 s against 25 s |
| **From 128 KiB on, and smaller frames** | 56, 55, 56 |

**The same mistake in checkpoints.** The flush buffer counted a record's bytes, but not its bookkeeping. A backup of 650,000 one-byte values peaked at 84 MiB, and at 71 MiB
with the changes above. Such a node now also limits a flushed segment to one record per 128 bytes of that buffer, which gave 58, 58 and 59 MiB, and costs more, smaller files.
`FlushBufferDeathTest` fails without that.

**Wrong guess.** We expected a buffer without a bound. The heap profile showed none.

**Tests.** Both cases of `LowMemoryModeDeathTest` fail without the allocator's settings. The frame size has no test of its own.

**Cost.** On those nodes, threads share the allocator's lock, large buffers take page faults, and transfers have up to four times the frames.
On a loaded machine, with pauses, the five migrations took 19 to 21 s against 15 or 16 s, and the load 46 to 48 s against 40 to 65 s (three runs each, side by side).
Larger nodes are unchanged, and still send frames of 1 MiB to a small one.
