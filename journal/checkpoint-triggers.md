# When to take a checkpoint, and what a full disk does

## Problem

An interval alone bounds neither replay time nor disk use: at 700,000 writes of 300 bytes per second, two minutes are 25 GB
of log.

## Triggers

All are reasoned, except the fraction of the data: it was an eighth until [disk use](value-compaction.md#at-full-write-speed) was measured.

| Trigger | Threshold |
| --- | --- |
| Interval, shortened by up to an eighth at random | Only if something changed, so an idle copy writes nothing |
| Log since the cut | A 48th of the data, but 4 to 16 segments. A larger window lets the flush skip more overwritten records. Writes wait at four times the threshold |
| Key records since the cut | A 64th of the keys, at least 2^20. It [bounds the replay](index-loading.md#the-logs-tail) of tiny records |
| Files that compaction has replaced | A 48th of the data, at least 2 segments |

Wrong guess: the log trigger first counted addresses. Each commit is padded to 4 KiB, so unpipelined 350-byte commits fill
segments 12 times faster than addresses advance. It now counts segment bytes too.

## Do checkpoints grow with the shard?

On VMs, the primary wrote 8.3 MB per checkpoint with a 200 MB shard and 9.9 MB with 2 GB. We suspected the manifest, and then counted new files by kind.
One machine, the mixed load at 3,000 requests/s, a checkpoint every 2 s, one million members in both shards; one run of 30 s each, MB per checkpoint:

| Keys | Shard | All writes | Log records | Value segments | Range runs | Manifest |
| --- | --- | --- | --- | --- | --- | --- |
| Zipf 0.99 | 0.24 GB | 9.99 | 1.10 | 0.67 | 0.24 | 0.004 |
| Zipf 0.99, ten times as many | 1.13 GB | 9.51 | 1.04 | 0.75 | 0.40 | 0.004 |
| Uniform | 0.26 GB | 10.40 | 1.18 | 1.140 | 0.81 | 0.004 |
| Uniform, ten times as many | 1.14 GB | 13.56 | 1.18 | 1.144 | 4.70 | 0.004 |

About 7 to 8 MB of each total is the padding of commits to 4 KiB, which follows the number of commits and not the shard. Value segments grow only because a larger
Zipf population repeats fewer keys between two cuts. The leaderboard is the same in all rows; the last one apparently includes a full merge of it. Nothing needed a change.

## A full disk

Waiting for ENOSPC would deadlock: freeing space takes a deletion in the log, a flush and a compaction, and each needs space.
Writes that add data are therefore refused while less than four segments plus the unflushed log are free.

Failure found by a test: it filled a 4 MiB disk and deleted every key, and ten seconds later 3.3 MB were still in use.
The deletions were a few kilobytes of log, which triggered nothing, and compaction only sees them after a flush. The first fix, a checkpoint
each second while writes are refused, did not help: the previous checkpoint had already brought the disk just above the reserve. Those
checkpoints now start at four times the reserve.

Each copy computes its reserve alone. Copies that share a disk can still exhaust it together; their flushes then retry.
