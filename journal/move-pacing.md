# Why migrations were slow, and why clients noticed them

## Problem

A migration took 3.5 to 5 times as long as its links needed. On six throttled VMs at 8,300 writes/s
per shard, one of 463 MB took 19.5 s: 3.3 s until its first byte, 12.6 s for the files, and 3.5 s
for the indexes and the tail. Every shard with a primary on its four nodes had a p99 of 53 to 105 ms,
against 21 to 33 at rest, and for 20 s afterwards seven of eight shards had 40 to 74 ms.

## Method

`simulated_moves` throttles the simulator's disks and links, writes open-loop, and with `--trace`
prints each node's rates and limits four times a second. It has no CPU time, no cold reads and no
limit on a node's incoming link. The same columns came from throttled processes on a busy machine,
and from those VMs' metrics. Each of the three showed causes that the others did not.

## Causes

| Seen in | Cause | Change |
| --- | --- | --- |
| The simulator with eight shards: three links were full for 5 s while their controllers allowed twice their capacity | The slower replica's round trip was shortened to the faster one's, because nobody waits for it. The controller takes the lowest octile of all streams, so each node's replica streams hid the queue that its primary's clients waited in. With two shards, no node has both roles. | Such a message is not echoed, so it gives no sample |
| Processes: one target's disk rate took 5 s from 55 to 76 MB/s, with its latency at half of the limit | The rate grows by 5% a second near the last congested rate. That was from the preload, and a chain runs at the lowest rate of four disks. | A transfer's rate grows by at least 60% a second, until congestion begins near that rate again |
| The simulator: the chain fell to a fifth of its rate whenever one of its nodes took a checkpoint | A flush has eight times a move's weight | Transfers get half of the disk's rate, unless the required work needs more |
| The VMs: limits of 85 to 130 MB/s on links of 62 | Work that another hop limits comes in bursts. Each fills one window, which raised the rate. | The rate grows only while its average use is 80% |
| The simulator: the p99 was that of the tail, not of the files | The exporter sent whatever the socket buffers took, up to 2 MiB at once | The backlog's receive window follows the credit |
| The VMs: flushes and compactions read 150 to 170 MB/s, which is the disk's quota, while 250 to 470 were allowed | Only transfers and verifications reported their reads' stalls | Flushes, compactions and merges do too |
| The simulator: 1.0 s between a lease and its offer | A maintenance pass that was deleting spare segments absorbed the request for the next pass. A checkpoint could wait likewise. | The waiter asks again |
| The simulator: a repair on a link of 200 Mbit/s began with a p99 of 65 ms | The floor rose by 20 MB/s each second, and yielded only after two windows | Its start pauses while samples are delayed |

## Each change's gain

All are simulated, at one seed unless two figures are given.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| No shortened round trips | Eight shards, 500 Mbit/s: p99 in the migration; at rest 25 to 26 ms | 43 ms | 26 ms |
| An unconfirmed congested rate | A disk that was congested at 100 MiB/s and now allows 400: a move's fourth second | 65 MiB/s | 340 MiB/s |
| That, and half of the disk | Disks of 80 MB/s: 274 MB | 15.0, 19.3 s | 10.4, 11.6 s |
| Growth under sustained use | Four shards, fast disks: 274 MB | 8.1, 9.5 s | 8.0, 8.2 s |
| The backlog's window | The same: the slowest writes of the tail | 32 to 41 ms | 14 to 20 ms |
| The floor's start | A repair at 200 Mbit/s: p99; longest write | 65; 79 ms | 30; 42 ms |
| Reported reads | Not measured: the simulator has no periodic quota | | |

A replica's return had a slowest write of 18 to 56 ms over 40 seeds, against a limit of 40.

| Step | Slowest write, ms |
| --- | --- |
| No growth if the window's last two samples exceed the target | 18 to 52 |
| Ending a window after two or three delayed samples; not kept | No change |
| Pacing the last 512 KiB too | 15 to 47 |
| Growth in proportion to the unused part of the target; not kept | 14 to 40, but a machine that delays every message got a fifth of its link |
| **Growth falls with the rise of the delay within the window,** and only under sustained use | 11 to 29 |

## Wrong guesses

- **That noise ratchets the disk's rate down.** A model with bursts of 100 to 500 ms kept 79 to 99% of
  the capacity, and confirmation changed that by a few points either way. The trace of every window
  showed no decrease at all during the slow migrations, only an old one.
- **That a replica's return overshoots because its samples are sparse.** The queue peaked at 9 to 13 ms.
  The test's write passes it three or four times, because it opens a connection.

## Result

`simulated_moves migration sync --value-size 2000 --rate 1250 --steady-seconds 5`, with two shards on
500 Mbit/s and 150 MiB/s:

| Shard | Migration, s; before | Sync, s; before | Migration's p99, ms; before | Its longest write, ms; before |
| --- | --- | --- | --- | --- |
| 250 MB | 6.4; 6.2 | 5.6; 5.4 | 16; 16 | 23; 31 |
| 1 GB | 23.1; 27.7 | 18.6; 18.6 | 17; 24 | 28; 39 |

The p99 at rest is 6 to 7 ms. On a busy machine, the migrations of bug 333 took 5.0 times as long as
with a floor of 400 MB/s before, and 0.9 and 1.3 times after. The longest write at the return of a
paused replica on links of 200 Mbit/s (bug 327) was 819 ms, and is 449 and, with the floor's new
start, 305 ms. Those runs did not alternate, and the machine's load varied between 50 and 280.

## On seven VMs

Eight shards at 8,300 writes/s each, on 500 Mbit/s; one run per row, on different VMs.

| Version | MB | Until the first byte; files; indexes and tail, s | Total, s | Write p99, ms |
| --- | --- | --- | --- | --- |
| 0.5, begun with a backlog of 7 s beside four syncs | 485 | | 71 | 30,147 |
| Before the link's probe, alone | 458 | 2.4; 13.7; 3.3 | 19.4 | 65 |
| **With [the probe](link-controller.md#delays-that-the-transfer-does-not-cause)** | 447 | 1.8; 11.4; 3.4 | 16.6 | 51 |

**A wrong guess: that the chain was slow.** In both later runs its three copies finished within 30 ms of each
other. The simulator reproduces the first row's duration with latency bursts alone: 76 s, and 11.5 s with the
probe. Each of a chain's six link controllers then fell to its minimum.

A relay could also make up for only 2 ms of a late wakeup, and yielded before each frame. It now gets 10 ms.
`RateAllocatorTest.RelayThatWakesLateKeepsItsRate` shows that loss; its gain on the VMs was not measured alone.

The files now run at 41 MB/s, where a relay with a primary has about 52 to spare. Loading the indexes takes
2.8 s, on disks that are at their 3,000 reads per second. The longest write of a migration was 117 and 137 ms,
and 100 ms in a replacement of 7.9 GB (one of two generators), so the target of 100 ms is narrowly missed.

## What is left

- **The p99 in a migration is not within 1.25 times that at rest** where the link is its limit. A write
  crosses up to four links that carry the files, and each has a queue of a few milliseconds. On the
  VMs the mean round trip was 3.5 ms at half of a link's capacity, and 7 to 10 ms at 85%. So that
  target needs about half of the rate, which conflicts with the one for the duration (reasoned).
- A receiver that is the limit takes 256 KiB at a time, and its sender's kernel then sends that much at
  once. Pacing each frame instead was not built: the simulated socket reads ahead, and the throttle of
  the processes has a burst of that size, so neither could show the gain.
- The first byte waits for the source's checkpoint, as in a sync. Starting with the previous checkpoint
  would hide that, but a run of 4 GiB takes over 20 times as long (reasoned).
- The bug reproductions 320 and 321 need 45,000 and 50,000 writes/s. On the busy machine their writes
  were 1 to 5 s behind before any move began, in three of four runs. Simulated at those rates, their
  longest writes are 47 and 44 ms.
- The reproduction of 322 needs 30 MB/s onto a link that also carries six shards' logs. On the busy
  machine it had 27.7, 18.9 and 28.7 MB/s before these changes, and 23.5 and 12.9 after, with write
  backlogs of up to a minute in both versions. **So a slower repair onto a serving node is not ruled
  out:** its floor now sees queues that the shortened round trips hid. Where the sources' links are the
  limit, simulated repairs kept their rate (57.9 and 58.0 MB/s).
