# APPEND and SETRANGE on long strings

## Problem

Both logged the whole new string. At 64 KiB a SETRANGE took 97 times Valkey's CPU time, the worst ratio of any command, and building a string by
repeated APPEND wrote a quadratic number of bytes to three disks.

## Options

| Option | Verdict |
| --- | --- |
| Fewer copies of the value | Reasoned: the disks and the links still carry the whole string. |
| [Log only a batch's last value](throughput-profile.md#replaced-values) | Reasoned: it helps a pipelined benchmark on one key, but not a client that waits for each reply. |
| A patch record that refers to the previous record | Reasoned: a cold read follows a chain, and the overlay, the cache, the flush and the migration's tail must each learn to fold it. A checkpoint rewrites every edited string. |
| **Pages in the range index** | Chosen. It already logs, replicates, migrates, verifies and backs up single fields of a collection. |

An edit that leaves more than 4 KiB converts the string to a collection of 1 KiB pages. SET never does, so a cold GET of an ordinary value is still one disk read.
A patch of more than 16 KiB and an eighth of the string writes one plain value instead. That bounds the staged pages, and costs at most eight times the patch.

## Result

CPU microseconds of the primary per pipelined command, median of three, from the string commands of `bench/throughput commands`.
The machine had a load average near 60, so only large differences count.

| Command | String | Before | Paged | Valkey |
| --- | --- | --- | --- | --- |
| SETRANGE | 64 KiB | 73 | 2.8 | 1.2 |
| | 1 MiB | 1,398 | 2.5 | 0.8 |
| APPEND | 64 B, growing to 14 KiB | 16 | 3.6 | 0.7 |
| | 64 KiB | 123 | 2.0 | 0.8 |
| | 1 MiB | 1,282 | 3.5 | 0.7 |
| Reading the edited string | 64 KiB | 22 | 17 | 9 |
| | 1 MiB | 420 | **797** | 274 |

The first threshold was 16 KiB. The growing APPEND then took 27 µs and had become the worst ratio itself, so the threshold is now that of inline collections.

The price is the read. A cached GET assembles the pages, which is one more copy. A cold one reads all of their blocks; that was not timed.

## Upgrades

Version 0.1.0 takes a string key with a collection id for an anchor, and would answer GET with an empty string. A rolling upgrade must therefore write no paged
string while such a node remains. A peer handshake would not cover the target of a later migration, so each node registers a `format_level` in etcd, and a copy
starts converting once all nodes have it. Nothing can make an old binary refuse to start afterwards; the runbook forbids it.

The simulator converts from 32 bytes on, so its APPEND and SETRANGE workload uses pages under every fault.
