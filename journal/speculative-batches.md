# Overlapping the clock round with the replica's log write

## Problem

A batch that may depend on the time stays out of the log until a voter on another host has confirmed
a round ([the batch gate](batch-gate.md)). Only then did it travel to the replica. So a commit took
two round trips and a log write. On one machine the first round trip hides behind a tick's cold
reads. On the throttled fleet, with a round trip of 2.4 to 2.6 ms, the commit was 5.3 to 6.0 ms of a
write's 11 to 13. A client outside a tick paid both round trips for every `SET EX`, script and `EXEC`.

## Options

| Option | Verdict |
| --- | --- |
| A round only for batches that depend on the time | Reasoned: nearly every batch of the fleet's load has a relative TTL. A pause of 10 s ends even a 30-day key 10 s early. |
| Any recent message of another host instead of a round | Reasoned: it may have been sent before the pause |
| Start the round before the tick | Reasoned: it must start after the last input of the batch, so the input would only wait for it earlier |
| Log relative deadlines, and correct them afterwards | Rejected in [bug 201](bug-201-paused-primary-uses-outdated-time.md#second-fix) |
| The primary logs at once, and replicas refuse an outdated batch | **The model refutes it** (`WEAKEN_LOG_BEFORE_CHECK`): the primary's log wins the next election |
| The replica logs first, and the primary after the durable acknowledgement | Safe, with two messages instead of four, but two log writes in series. [Measured below](#the-rounds-own-messages). |
| **The replica checks the time and logs at once. The primary logs when the round returns.** | Chosen. Both log writes end at about the same time, one round trip and one write after the batch was sent. |

## Design

1. The gate is unchanged: the primary's log never has an unchecked batch.
2. A held batch goes to the prompt replica with its round and the primary's time, if its stamp is
   still valid. This is a *speculative* batch. A copy on the primary's host never gets one.
3. The replica logs it only if its own clock is confirmed and within 200 ms of that time. The
   message's delay counts against it, so this is stricter than the primary's check of 400 ms.
   Otherwise it refuses, and ignores the stream's batches until the primary has rewound. That batch
   then takes the old path.
4. A batch that a replica has logged has passed its check, whatever happens to its stamp later. The
   primary learns that from an acknowledgement, or from the history of a new stream.

The hard part is a batch that was sent and has no answer. It is *unresolved*: it may be in a
replica's log, and so commit in the next epoch.

| Event | Held batch | Unresolved batch |
| --- | --- | --- |
| Every recipient refuses it | | It is a held batch again |
| Its check fails | Discarded and refused; the epoch continues | The primary waits 2 s for the answers, and then ends its epoch |
| No voter answers for 8 s | Discarded and refused | It waits, as a logged batch does |
| A change of members waits behind it for 1 s | Discarded and refused | The primary ends its epoch |
| The epoch ends | Refused | The next epoch's log decides, as for a logged batch |

Three conditions keep those cases rare, and the old behaviour wherever it costs nothing:

- **Two connected voters can confirm rounds.** If one falls silent, the other passes the check, or
  helps to elect a primary without etcd.
- **Eight rounds have followed each other within 100 ms.** No protocol can both commit in one round
  trip and refuse a write without an answer: the replica cannot tell which reply the lost primary
  gave. A single write therefore keeps its two round trips and its definite refusal. In a series, a
  failure has always found some logged batch in flight.
- **The oldest check is younger than 100 ms,** and the batch has no control record and at most 256 KiB.

A refusal repeats all that was sent behind the batch. So a replica gets none while it lags, or soon
after a refusal ([bug 565](bug-565-refused-speculative-batches-fill-a-link.md)).

The two new fields need format level 6, so a cluster with a node of 0.5 sends neither.

## The model

`tests/model/clock_round.pml` has a primary, two replicas, links that delay messages, and the next
election. It checks that the next epoch has no outdated write, every acknowledged one and no refused
one, and that the logs agree. No search found a violation. Each of the eight weakenings has a counterexample.

| Writes | Pauses | Steps | Disconnections | Restored disks | Messages per link | States | In ctest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 1 | 0 | 0 | 0 | 1 | 1,116,600 | Yes |
| 2, one replica on the paused host | 1 | 0 | 0 | 0 | 2 | 1,015,408 | Yes |
| 2 | 0 | 0 | 2 | 1 | 1 | 4,485,685 | Yes |
| 2 | 0 | 0 | 1 | 0 | 2 | 2,567,070 | Yes |
| 1 | 1 | 1 | 2 | 1 | 2 | 1,585,198 | Yes |
| 2 | 1 | 0 | 0 | 0 | 2 | 8,572,752 | No |
| 2 | 0 | 1 | 1 | 0 | 2 | 7,263,593 | No |
| 3 | 1 | 0 | 0 | 0 | 1 | 30,985,459 | No |
| 2 | 1 | 1 | 1 | 1 | 1 | Incomplete at 34,935,727, with a limit of 4 GiB | No |

It has no tolerances, no batch of several writes, no relay and no change of members.

A replica that reconnects without the batch looks like a refusal, and with one disconnection the
model accepts that rule. With a restored disk it does not: the primary reuses the address, and the
snapshot then brings the old batch back under the same epoch (`WEAKEN_DISCONNECTION_RESOLVES`).

## Result

`bench/fleet` at rest on seven throttled 4-core VMs, at 8,300 writes/s per shard, for 40 s. Each row
is one run on one of three fleets, and the versions did not alternate. The hypervisor withheld up to
0.9 cores from a server, so compare the commit with the round trip of the same run. Times are in ms.

| Version | Fleet | Write p50; p99 | Mean | Client and network | Tick | Cold reads | Commit | Log round trip | Commit less the round trip |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | a | 10.8; 20.9 | 11.2 | 3.1 | 2.0 | 0.9 | 5.3 | 2.4 | 2.9 |
| | b | 12.2; 25.9 | 12.9 | 4.0 | 2.0 | 0.9 | 6.0 | 2.5 | 3.5 |
| | c | 12.0; 24.7 | 12.7 | 3.8 | 2.0 | 1.0 | 5.9 | 2.6 | 3.3 |
| | c | 11.6; 29.3 | 12.6 | 3.8 | 2.0 | 1.0 | 5.8 | 2.6 | 3.2 |
| Speculative batches | a | 10.0; 24.6 | 10.8 | 3.8 | 2.0 | 0.9 | 4.2 | 2.6 | **1.6** |
| | b | 10.5; 24.7 | 11.3 | 4.8 | 2.0 | 0.8 | 3.7 | 2.2 | **1.5** |
| | c, with 1.4 cores withheld from a load host | 13.2; 58.4 | 16.0 | 6.7 | 1.9 | 1.7 | 5.8 | 3.5 | 2.3 |
| Also [no wait for peer reads](#the-rest-of-the-commit) | a | 9.4; 53.5 | 11.7 | 4.3 | 2.0 | 1.1 | 4.4 | 2.8 | 1.6 |
| | c | 10.9; 32.1 | 12.1 | 4.7 | 2.0 | 1.2 | 4.3 | 2.9 | 1.5 |

So the commit is about 1.7 ms shorter, and 0.9 ms in the noisiest run. The p99 did not improve; the later runs had noisier machines,
with an echo p99 of 10 to 20 ms instead of 6 to 11. No answer was wrong.

| Other measurement | Before | After |
| --- | --- | --- |
| The fleet's shape on a busy machine, with a tunnel device that delays each packet by 1 ms: commit; p50, in the runs with a log write below 1 ms | 5.9, 5.5; 11.1, 11.0 | 3.9; 9.2. Another run had a stalled disk, and 31; 49. |
| Round trips of a serial client's `SET EX`, `GETEX`, `EXPIRE` or script, in the simulator | 2 | 1 |
| On loopback and a busy machine, alternating: one serial client's `SET EX`, p50 | 0.50, 2.42, 1.08 | 0.69, 0.72, 0.55 |
| The same: `session` with 64 × 16, thousand writes/s | 215, 71, 93 | 157, 129, 199 |

The last two rows resolve no difference. On an [idle VM](release-0.6-measurements.md#commands-and-failovers), with all other changes of
the release, the serial `SET EX` took 0.65 and 0.55 ms instead of 0.80 and 0.66, and the closed loop of `session` was 6% lower, within
the old range.

For safety, beside the model and the scenarios:

| Check | Result |
| --- | --- |
| 600 simulator seeds, with a build that speculates from the first write | All pass: 78,272 speculative batches, 112 refusals |
| Three processes under libfaketime and 12 clients of `SET EX`; six pauses of the primary with both clocks, for 5 s, with one replica stopped | 15,903 acknowledged and 72 refused writes. No deadline was early, and no refused key existed. |
| Four new mutations | Two survived at first: in the scenarios the delayed acknowledgements still reached the deposed primary. They now lose them. |

## The round's own messages

On one machine the round returns during the tick's reads, but it costs two messages. Three variants
alternated every 0.2 s in one binary (`experiments/merged-clock-round.patch`), on eight reserved
CPUs of a busy machine, with 45,000 requests/s of `cart,session` in memory and ticks of 2 ms. Each cell has three runs.
Background work fell unevenly on the variants, so the cores are those of the primary and the prompt
replica, each less the delayed replica's.

| Variant | Cores | Mean wait of a reply, ms | Waits over 4 ms, % |
| --- | --- | --- | --- |
| **A round at the tick's start** | 0.579, 0.641, 0.636 | 0.94, 1.50, 1.39 | 0.9, 3.6, 4.1 |
| It travels with the batch, and is confirmed at once | 0.571, 0.650, 0.640 | 1.15, 1.53, 1.55 | 1.0, 2.8, 3.4 |
| Only the durable acknowledgement confirms it | 0.551, 0.623, 0.623 | 1.29, 1.90, 1.85 | 1.0, 6.2, 5.7 |

We expected the second variant to save 1%. It saves nothing: the replica pays what the primary saves,
presumably because its confirmation now has to wake the primary. The third saves 1.5 to 3.7% of the
three copies' time, and half of that at 4 ms (reasoned), but puts the log writes in series. The latency
gate limits a shard before its CPU does, so the round stays as it was.

## The rest of the commit

Beyond its round trip, the commit now has a log write of 0.6 ms and about 0.9 ms of other waiting,
mostly for the tick's slowest cold read (reasoned).

That wait was free while the round took longer. A node near its read cap asks a peer for some values,
which takes a round trip. Such a request missed the batch anyway, after all others had waited for it
until the middle of the tick. A group therefore no longer waits for a peer read that is expected to
take half of the interval.

We expected 1.4 ms on nodes with two primaries, and the runs above resolve no gain at all. So four
variants alternated every 0.2 s in one run on the throttled VMs. The figure is the change of a reply's
mean wait for its commit, over 65 windows of 5 s on the five nodes with a primary.

| Variant | Median; quartiles, ms | Verdict |
| --- | --- | --- |
| The group waits for peer reads, as before | +0.18; +0.09 to +0.34 | The change gains 0.18 ms, on nodes with one primary too |
| It also waits for local reads only while one completes every 0.4 ms | +0.01; -0.07 to +0.14 | Rejected: no gain |
| The delayed feed is flushed only right behind a batch, so that it queues before none | +0.10; -0.05 to +0.27 | Rejected. Presumably its sender and its bytes then delay that batch. |

| Other suspect | Finding |
| --- | --- |
| Waiting for the previous commit or log write | Commits already overlap, and a log write takes 0.6 of a tick's 4 ms (from the code and the metrics) |
| The prompt replica's tick, or the primary's before it sees an acknowledgement | Peer messages wake a loop at once (from the code) |
| Commit pacing | At rest at most 0.03% of the log writes took over 8 ms before the change, so the pacer presumably set no limit. Starved VMs later had up to 1.9%. |
| A shorter tick, on the old version | `--wakeup-interval` 1 ms and 1.5 ms cut the tick's wait from 2.0 to 1.0 and 1.5 ms, but the commit rose to 7.8 and 8.0 ms. The log writes rose only from 640 to 720 per second and node, so the write cap presumably paced them. One run each. |

**The target of 9.4 ms is missed,** with means of 10.8 to 12.1 ms, and 16 and 21 ms on starved
load hosts. On the quietest machines the parts
are 3.1 for the client and its network, 2.0 for the tick, 0.9 for cold reads and 3.9 for the commit, or 9.9 (an
estimate from two runs). The limit of 4.7 ms assumed round trips of 2 ms, and these took 2.2 to 2.9.
The tick is what remains, and the write cap keeps it at 4 ms.

## What it costs

- A primary that is cut off during a series refuses none of its waiting writes after 8 s. They get
  their outcome once it hears of the next epoch, or their connection closes after 30 s, as for plain writes.
- A failed check beside a silent replica costs 2 s and an election, instead of a discard.
- Each held batch is encoded twice.
- The budgets of `RequestCostTest` fell from two round trips to one for four commands. Every clock
  scenario is unchanged. Most have single writes, so `SpeculativeBatchScenario` repeats their faults in a series.
