# Holding the batch for the clock round

## Problem

A primary whose VM was paused with its clocks must not log a result of its outdated time
([bug 201](bug-201-paused-primary-uses-outdated-time.md),
[bug 253](bug-253-pipeline-outlives-clock-check.md)). Such a write waited for a confirmation round
before it executed. The round left when the commit group ended, and the group waited for that same
request. So the check cost a whole tick, and the requests beside it waited too. It was a third to a
half of the write latency, and it kept a request from running without a suspension.

## Options

The figures are from trial switches in one binary, on a busy machine, at 36,000 mixed requests/s.
The first two columns are on tmpfs, the last on a disk at 30,000/s.

| Option | Write p50; p99, ms | µs per request | On a disk: p50; p99 |
| --- | --- | --- | --- |
| Each request waits for the group's round | 5.8; 8.5 | 17.6 | 7.6; 16.3 |
| The same, but the round leaves at once | 3.4; 6.6 | 18.6 | 6.9; 14.3 |
| **Requests execute, and the batch waits** | 2.9; 6.2 | 16.8 | 4.8; 11.6 |
| No check (unsafe) | 2.9; 6.4 | 16.5 | |

The commit's own acknowledgement cannot be the check. The primary has logged the batch by then, and
may crash and be elected again. A replica can log it first, though, and in a series of such writes it
does: see [speculative batches](speculative-batches.md).

## Design

1. New input notes the next round that will start. If it has a write that uses the time, that round
   is requested, and in a tick it leaves at once.
2. Such a write commits with the round of the *latest* input, which is the invariant of bug 253. It
   adds a check at the pending end of the log, with a stamp of the clock from its start.
3. `ClockGate` keeps everything from that address on out of the log, until the round is confirmed and
   the stamp is still valid. Held bytes count as pending for the throttle and the disk reserve.
4. While a vote on a contradiction runs, the batches stay held. So one replica's wrong clock refuses
   nothing.

## The discard

A failed check must undo the overlay, staged members, slot holds, floors, watches and imports.

| Option (reasoned) | Verdict |
| --- | --- |
| End the epoch | A new epoch needs etcd. A pause during an etcd outage would stop the shard. |
| Log padding in place of the writes, so that no address is reused | It needs a new record, and so the old mechanism below format level 5. A control record may rely on the discarded writes, as the removal of a floor does. |
| Let control records overtake held batches | Held writes would have no address until their release, and most control records do not commute with them |
| Drain the gate before each control record | A round trip without writes for each message of a migration's tail |
| Roll back in place | A second undo path for each kind of state, which almost never runs |
| **Stop writing, and start again in the same epoch** | Chosen. It is the path of every failover. The pause lasts until the logged tail is applied. |

What had relied on a new epoch after each stop:

| Part | Without a change | Now |
| --- | --- | --- |
| Reply barriers and effects | A later write at the same address releases a discarded reply | A barrier has a generation, and each generation's last address is kept |
| Pipeline order | A later request runs before the refusal of an earlier one is known | A connection executes nothing while it holds a barrier of an earlier generation |
| Migrations | Imported records or a prepare record vanish unnoticed | Their tasks belong to a generation, and start again from the log. No mutation shows this: the order of two wakeups also ends them. |
| Membership records | Another record at that address counts as the logged change | The wait logs the change again if it is gone |
| A replica's read index | It waits for an address that an idle log never reaches | The request is accepted again |
| The sweep of floors | It has passed a key that only a discarded write replaced, which would revive | It starts again |
| Deferred application | A replaced primary takes itself for a replica, and never applies its tail | The recorded primary defers nothing |
| The later replies of a refused pipeline | They wait for a round that never comes, which only the end of an epoch failed. Each pipeline on several slots stalled for 8 s. | They get an address that the generation has not logged |
| WAIT | [Bug 353](bug-353-wait-after-a-discarded-write.md) | It waits for the commit address |
| The deferred end of a watch | [Bug 354](bug-354-discarded-block-ends-its-watch.md) | It is dropped |

The writes before the check in its batch are logged as a shorter batch. A header has a fixed size, so
they keep their addresses. Sealing the batch at the check instead would double the commits.

A request that needs a check but writes nothing, such as a failed `SET NX EX`, adds a check too.
Otherwise a step of the clocks would fail it after a later write of its pipeline was logged, which
closes the connection: [bug 252](bug-252-clock-step-repeats-writes.md) again.

The demotion of the only voter on another host needs a log record, which queues behind batches that
wait for that voter. A membership record therefore shortens their timeout from 8 s to 1 s.

## Wrong guesses

- We took the check for a guard against a time that is too early only. The acknowledgement also reports
  a replica whose wall clock has stepped, and `SET PXAT` then deleted a new key by a time that was too
  late. `UnexpectedReturnOfTheReplicasClocksDeletesNoNewKey` failed. The first such report now requests
  a vote, and earlier stamps wait for it.
- Plain reads first always took a round after their execution. A test of pipeline order relies on a
  read that an earlier round has confirmed. Outside a tick, a read now uses the round of the latest
  input, unless its result depends on the exact time.

## What it costs

A forward step of most clocks by over 0.5 s now refuses the writes that are held at that moment. They
used to wait, and then ran with the new time. A refused WATCH closes its connection, as in a failover.

## Result

`bench/moving-shard --shard-size 1300MB --members 5000000 --moves sync --repeats 1`, without the
read-back, on an idle 32-core AMD EPYC VM and its disk. The commit of the gate and its parent ran
alternately. The gate's build had trial switches, which were off.

| Requests/s | Figure | Before | With the gate |
| --- | --- | --- | --- |
| 30,000 | Write p99, ms | 41.2, 13.8, 13.4 | 8.4, 42.0, 149.5 |
| | Primary's user time, µs | 10.9, 10.5, 10.1 | 8.7, 9.9, 9.8 |
| | Writes/s per core | 15,200, 15,900, 15,400 | 15,400, 15,000, 14,900 |
| 60,000 | Write p99, ms | 248, 25.6, 30.6 | 23.7, 22.1, 20.7 |
| | Primary's user time, µs | 8.1, 8.1, 8.8 | 7.8, 7.7, 6.3 |
| | Writes/s per core | 23,500, 22,900, 21,300 | 21,800, 22,100, 23,000 |

The gate does not change the writes per core at a fixed rate. It lowers the p99 by about 5 ms when the
disk does not stall. It did stall in the last two runs at 30,000/s, where the p99 of one log write was
15 and 11 ms instead of 2.3. The only trial within the latency limit was one with the gate.

The median batch does not wait at all, because its round returns during the tick's reads. At 60,000/s
the p99 of that wait was 1.9 to 2.4 ms. A replica that was writing its log delayed a confirmation by
up to 1 ms, to save a message. It now confirms a round that came without batches at once. In two runs
the wait's p99 was then 1.3 and 1.0 ms, and the write p99 14.2 and 14.5 ms, against 15.8 to 23.7.

The simulator counts one tick instead of two for `SET EX`, `GETEX`, `EXPIRE` and a script.

## One serial client

Three alternating runs of `b12a03db` against 29e7a7d on an idle VM, with SET, so with every change of
that period. The p50 is 0.47, 0.49 and 0.53 ms, against 0.46, 0.52 and 0.52. The p99 is 1.24, 1.10 and
1.04 ms, against 1.32, 0.77 and 0.81: its median is 36% higher, although within the old range. The
failover outage and the handoff pause were not measured.
