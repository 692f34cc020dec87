# Compression

## Problem

Compressing the log could save disk and link bandwidth, at a cost in writes per core.

## Prototype

The server does not compress its log. `experiments/log_compression.py` fills a real log and runs the level-1 benchmarks of `lz4` and `zstd` on one segment, cut
into blocks of one record (300 bytes) or one busy commit (16 KiB). That bounds the gain and the cost, without framing or a read path. One run on an idle VM.

| Values | Codec | Per record: ratio, MB/s | Per commit: ratio, MB/s |
| --- | --- | --- | --- |
| Random, 256 bytes | lz4 | 1.00, 379 | 1.02, 1,187 |
| | zstd | 0.98, 123 | 1.03, 217 |
| Generated JSON sessions | lz4 | 1.37, 330 | 2.44, 880 |
| | zstd | 1.51, 42 | 4.29, 222 |

## The real server

`experiments/compressed-log-stream.patch` compresses each replication message with lz4, once per replica. Three pipelined runs of 3 s on a busy machine, so the cost
is lz4's share of the profile, not a rate.

| Load | Log bytes per byte sent | Share of the primary's CPU time | Of a replica's |
| --- | --- | --- | --- |
| SET, random values | 1.04 | 16 to 19% | 1 to 2% |
| Carts, random values, which repeat within a batch | 1.31 | 15 to 19% | 3 to 6% |
| ZINCRBY | 2.27 | 3 to 4% | 1% |

## Decision

Off. The loads that fill a link gain little, and ZINCRBY's short records do not fill one. Compressing once for both replicas would halve the cost, to what the prototype
predicted. Value segments could only compress single records, because a cold GET is one small read, and that gains little; it was not built. For JSON over a slow
link the prototype suggests 2.4 times the writes, which would justify a setting.
