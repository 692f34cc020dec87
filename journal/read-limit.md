# Bounding the reads at the disk

## Problem

In a check on VMs with 3,000 IOPS, writes stalled for 1.0 to 1.4 s again and again without any fault. 64 connections read cold keys in pipelines of 64. Each connection starts up to 16 reads, and nothing
bounded their sum. The device's queue of 128 was full, so a log write waited behind all of them, and the loop's thread itself slept in `blk_mq_get_tag` in 20 of 40 samples: a PING took 0.3 to 0.5 s.

## Options (reasoned)

| Option | Verdict |
| --- | --- |
| Submit reads from kernel workers | Frees the loop, but the log write still waits, and each read costs a thread wakeup |
| A limit per loop | Four busy loops would fill the queue, or one would get too few |
| A queue for the whole process | Loops would have to wake each other |
| One counter for the process, a queue per loop, and four reads that a loop may always have | Chosen. A waiting loop always has a completion coming. |

The limit is 48: 16 ms of a disk with 3,000 IOPS, and 48,000 reads/s at a latency of 1 ms. Reads of 128 KiB or more bypass it, so that a flush does not queue behind clients.

## Result

The next check's read-back had no stall above 1 s. Its cost on a fast disk was not measured by itself.

## A fast disk

That cost was a quarter of the closed-loop rate with cold reads. We had assumed a latency of 1 ms, but a saturated loop submits once per turn of 2.5 ms, so 48 reads allowed 19,000 a second.
A loop may now also have as many reads as it completed per 8 ms in the last 100 ms, up to 192. A disk with 3,000 IOPS stays at 48. With the [cheaper read](input-tick.md#a-cheaper-read), whose
profile shares explain at most 3%, the closed loop rose from 51,000-56,000 to 68,000-72,000 requests/s.
