# Dividing a busy loop, and slowing writers

## Problem

64 × 64 pipelined SETs beside pipelined GETs stopped all writes for 15.6, 16.4 and 16.5 s in three runs of 25 s. Two rules combined:

- A turn gave each client port 4,096 requests and each background task one step of about 100 µs. A flush got under 3% of the loop.
- `IsFarBehind` stopped every write once the log since the cut reached four thresholds, until that checkpoint was published. The flush was then
  just as slow, because the reads went on.

The budget was also counted in requests. A top 100 costs ten times a GET, so a port with 3,000 such readers made turns of 40 ms or more for every shard on the loop.

## Who gets the loop

| Option | Result |
| --- | --- |
| More background steps per turn | Reasoned. The right number depends on the cost of a request, which varies a hundredfold. |
| Every wakeup goes through its group's queue, as in Seastar | Reasoned. A task that holds a key's lock would wait behind 3,000 connections after each disk read, and "a message precedes its timeout" would need a new argument. |
| Only yields compete; a woken task runs at once and is charged | Chosen. A connection yields before a batch if its port has a queue or the turn is spent. |
| Spawned tasks inherit the spawner's group | Reasoned. A flush that a client's write starts would run in that client's group, and could outlive it. A `TaskScope` names its group instead, and only the combinators inherit. |

Each client port has weight 100, and each copy's background work 50 to 400. The group with the least weighted time runs next.

**When does a turn end?** The first draft ended it when only tasks that had yielded in this turn were left. On paper that failed for unpipelined clients: they never
queue, because the loop spends its time in the kernel, so the flush was back at one step per turn. Polling is therefore a group too, charged for everything
but yielded tasks, and selecting it ends the turn. With 2 ms of socket work per turn, background work gets a third of the loop. On an otherwise idle loop
polling is always behind, so a request waits for at most one step.

Simulated time stands still within a turn, so the simulator has a separate stopwatch that advances with each reading. Seeds therefore cover preemption inside a batch.

## How writers slow down

The *pressure* compares the unused part of a budget with the unfinished part of the job that frees it: the running checkpoint, a memtable flush, or the merges. It is 0
while writers keep pace and 1 when the budget is gone. Using the backlog alone was rejected on paper: it falls only when a checkpoint is published, so the permitted rate would
decay to nothing in the meantime.

Longest wait in ms of 64 closed-loop writers on a simulated disk, with 2 MiB segments. "Strings" outrun checkpoints, and "scores" outrun memtable flushes and merges.

| Permitted rate | Strings, disk latency 2 / 8 / 25 ms | Scores, 2 / 8 / 25 ms |
| --- | --- | --- |
| 64 MiB/s × (1 − p) / p, at least 2 MiB/s | 85 / 256 / 336 | 516 / 1,117 / 350 |
| The last second's rate × (1 − p) / p, at least 0.4 of it | 61 / 152 / 825 | 52 / 312 / 325 |
| The recent peak rate × (1 − p) / p, at least 0.2 of it; pressure also makes background I/O urgent (chosen) | 61 / 224 / 625 | 76 / 256 / 275 |

The fixed scale ran small budgets down to its floor at the end of each checkpoint, and its floor was too high for merges. The second rule is an integrator: at a constant
pressure above one half, as while one long merge runs, the rate fell by half each second. With a latency of 25 ms per operation, the flush stores only a few MB/s, so those
waits are mostly the 512 KiB in flight divided by that rate. These runs did not count a wait that was still running at their end. With that corrected, at 5 ms, the longest
waits are 245 and 150 ms, and 2,727 and 5,040 ms with pacing disabled.

Waiters form a queue. Before, all of them were woken together and the first one blocked first, so it was first again. One admission covers the rest of a batch of 32 requests.
A replica is paced only for disk space.

## Mistakes

- The first test could not fail: writers that were stalled at its end were not counted, so *disabling* pacing improved the result.
- Once they were counted, it found a deadlock. The hard limit now applies to the log after the *running* checkpoint's cut, so that a new primary with a long backlog is not stopped.
  That log could still exceed the limit after the publication, and only an applied batch started the next checkpoint. Writes waited for the 120 s interval.

## Result

`bench/overload --seconds 25` and `bench/throughput`, 0.2.0 against af073c6, three alternating runs on an idle 32-core VM.

| | 0.2.0 | With shares and pacing |
| --- | --- | --- |
| `set`: longest write | 15,573; 16,351; 16,516 ms | 122; 130; 124 ms |
| `set`: writes/s | 170,000; 165,000; 163,000 | 277,000; 205,000; 290,000 |
| `set`: write p99 | 17 to 18 ms | 47 to 63 ms |
| `set`: reads/s | 964,000 to 1,072,000 | 622,000 to 657,000 |
| `neighbour`: write p99 | 119; 109; 142 ms | 11; 12; 133 ms |
| `neighbour`: longest write | 177; 163; 196 ms | 46; 73; 340 ms |
| Unpipelined SET, thousands/s | 63; 76; 68 | 72; 88; 76 |
| Pipelined SET | 415; 423; 376 | 403; 382; 413 |
| Pipelined GET | 821; 792; 830 | 843; 752; 881 |
| One serial client, p50 in µs | 446; 432; 424 | 480; 462; 434 |

The old p99 of `set` is low because a closed loop sends nothing while it is stalled. Reads lose the time that checkpoints now get. We did not find the cause of the third
`neighbour` run's slow writes. The gains of the shares and of the pacing were separated only in the simulation above.

## Pacing first made a small disk slower

A shard with 7 to 9 GB free took 36 MB/s of 8 KiB values. 0.2.0 kept up, with a stall of 0.5 to 1.2 s at most checkpoints. With pacing the load fell 4 to 13 s behind. The flush
ran at 30 MB/s although it was permitted 480: it has one read or write at a time, and each waited for a commit. Pacing lowered the bytes per commit but not their number, so it freed nothing, whereas
a full stop had left the disk to the flush. Paced writers are now admitted every 20 ms, and an urgent flush reads 1 MiB at a time. The same load then kept up, with a longest write of 123 ms
against 927 (one run each, on a busy machine, both changes together).

With that and the other changes up to dbe4e40, three runs of 20 s gave a longest write of 67, 76 and 56 ms in `set`, at 247,000 to 316,000 writes/s, and of 55, 110 and 55 ms in `neighbour`.
Our `neighbour` case never stalled 0.2.0 for more than 0.2 s in 25 s; the 9 s stall that was reported for such a load probably needs a longer run.

## One long step: a large batch

Three COPY commands of 60 MiB in one transaction blocked the loop for 260 to 430 ms on a busy machine, around the 400 ms after which replicas suspect their primary. Three quarters of the copy into the log's memory were
page faults. With `MADV_HUGEPAGE` on that memory, a single SET took longer and the transaction lost its connection. The faults are now taken in steps before the commit, and before a replica appends: 140 to 290 ms, four
times without an election. The copy, the checksum and each command's own copy of its value are still single steps.

## The saturation test on a shared disk

`test_saturating_reads_depose_no_primary_and_stop_no_checkpoint` failed once while two test suites shared the disk: 37,400 writes/s against 81,400 reads/s. Alone, the writer has 1.5 times the readers' rate.
Six copies of the test at once each stayed at 38,000 to 43,000 writes/s, with or without send threads, and also with a high floor for background work, which was our first guess. With values of 64 bytes
instead of 64 to 1,024 they reached 107,000, so the disk's bandwidth had limited the writer. The test now uses those values. They raise the ratio to 1.9, so its bound rose from a half to two thirds.

A review found that as strict for a starved port, but weaker for starved checkpoints, which pace writers by bytes. So the old values stay as a second case, with a bound of a third, which the
shared disk met. That is still looser than the old half, and neither case was run against a loop that starves its background work.

## With the input tick

`bench/overload --cases set neighbour --seconds 20` ran three times at d42f7e0, after the [tick](input-tick.md) had lowered the least share of background work. The longest write took 565, 34 and 38 ms in `set`,
and 460, 38 and 26 ms in `neighbour`, with no election. Before the tick it took 56 to 76 and 55 to 110 ms. The first run began seconds after a full build on the same disk, whose writeback may explain it. We did not confirm that.
