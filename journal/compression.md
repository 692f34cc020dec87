# Compression

## Problem

Compressing the log could save disk and link bandwidth, at a cost in writes per core.

## Prototype

The server has no compression. `experiments/log_compression.py` fills a real log and runs the level-1 benchmarks of `lz4` and `zstd` on one segment, cut
into blocks of one record (300 bytes) or one busy commit (16 KiB). That bounds the gain and the cost, without framing or a read path. One run on an idle VM.

| Values | Codec | Per record: ratio, MB/s | Per commit: ratio, MB/s |
| --- | --- | --- | --- |
| Random, 256 bytes | lz4 | 1.00, 379 | 1.02, 1,187 |
| | zstd | 0.98, 123 | 1.03, 217 |
| Generated JSON sessions | lz4 | 1.37, 330 | 2.44, 880 |
| | zstd | 1.51, 42 | 4.29, 222 |

## Decision

Off. On incompressible values even lz4 per commit adds 0.25 µs to the primary's 2.4 µs per SET and saves 2%. Value segments could only compress single
records, because a cold GET is one small read, and that gains little. For JSON over a slow link, lz4 on the replication stream would carry 2.4 times the
writes for about 0.35 µs each. That is the variant to build first.
