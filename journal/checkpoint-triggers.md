# When to take a checkpoint, and what a full disk does

## Problem

An interval alone bounds neither replay time nor disk use: at 700,000 writes of 300 bytes per second, two minutes are 25 GB
of log.

## Triggers (reasoned; the thresholds are not tuned)

| Trigger | Threshold |
| --- | --- |
| Interval, shortened by up to an eighth at random | Only if something changed, so an idle copy writes nothing |
| Log since the cut | An eighth of the data, but 4 to 16 segments. A larger window lets the flush skip more overwritten records. Writes wait at four times the threshold |
| Files that compaction has replaced | An eighth of the data, at least 2 segments |

Wrong guess: the log trigger first counted addresses. Each commit is padded to 4 KiB, so unpipelined 350-byte commits fill
segments 12 times faster than addresses advance. It now counts segment bytes too.

## A full disk

Waiting for ENOSPC would deadlock: freeing space takes a deletion in the log, a flush and a compaction, and each needs space.
Writes that add data are therefore refused while less than four segments plus the unflushed log are free.

Failure found by a test: it filled a 4 MiB disk and deleted every key, and ten seconds later 3.3 MB were still in use.
The deletions were a few kilobytes of log, which triggered nothing, and compaction only sees them after a flush. The first fix, a checkpoint
each second while writes are refused, did not help: the previous checkpoint had already brought the disk just above the reserve. Those
checkpoints now start at four times the reserve.

Each copy computes its reserve alone. Copies that share a disk can still exhaust it together; their flushes then retry.
