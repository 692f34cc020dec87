# Converting the files of older formats

**Problem.** Unsalted files have three limits that no reader can remove (bugs 39, 148 and 183). The
scrubber converted a file when it visited it, so that took a `scrub-interval`, by default a week, and
nothing told an operator when it had ended. A nearly full disk wrote even new data without a salt.

**Decision.** Each copy runs a converter. It hands batches of 8 files to the repair's rewrite, whose
I/O is paced like any compaction, and one checkpoint releases a batch. It starts at format level 5, so
that a range run is rewritten only once, and a minute after the copy has opened.

## One copy at a time

A conversion reads and writes the whole copy. If all three did that at once, no replica would have
spare disk bandwidth for commits or for the primary's cold reads.

| Option | Result |
| --- | --- |
| A lock in etcd | It needs an owner's expiry, and a write per turn. A dead holder stops the shard's conversion. |
| The primary grants turns | New messages on the log stream, and a handover at each failover |
| **Each copy asks those with lower ids, before each batch** | No shared state. A copy that is down, leased or short of space delays nobody. Two copies can overlap for one batch, after a restart or a timeout, which costs only bandwidth. |

## Compactions go first

A requested rewrite used to precede every planned compaction, as a repair does. That was harmless at
one file in minutes, but at full pace it would have stopped garbage collection for the whole
conversion. A conversion now runs only when the planner has nothing to do.

## Nearly full disks

Bug 230 made a copy write all files without a salt while space was scarce and it had an unsalted
one. Always salting is not possible there: in that bug's test a key takes 32% more space once salted,
so deleting 20% of the keys frees nothing, and writes would stay refused. The exception is now as
narrow as that case. While space is scarce, a compaction of unsalted value segments leaves its output
unsalted, and takes no salted input; and a copy that has such segments flushes deletions without a
salt, if the segment has no value. New values and all range runs are always salted, so the unsalted
values only become fewer.

**Failed attempts.** Salting the flushed deletions too failed that test in 5 to 8 of 8 seeds, with each
of four compaction policies for them. On a disk of 8 MiB their tombstones grew to 1.4 MB while the
deletions freed 1.1 MB, and they are dropped only after every older segment has been rewritten.

## What the conversion ends

Bugs 39, 148 and 183 need a damaged unsalted file, so they end for a cluster when `status` reports
none. Damage that an old file has before its conversion still shows them: the file holds nothing that
could settle those cases.
