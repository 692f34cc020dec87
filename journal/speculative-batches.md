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
| The replica logs first, and the primary after the durable acknowledgement | Reasoned: safe, and two messages instead of four, but two log writes in series. Their tail decides the latency gate. |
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

## What it costs

- A primary that is cut off during a series refuses none of its waiting writes after 8 s. They get
  their outcome once it hears of the next epoch, or their connection closes after 30 s, as for plain writes.
- A failed check beside a silent replica costs 2 s and an election, instead of a discard.
- Each held batch is encoded twice.
- The budgets of `RequestCostTest` fell from two round trips to one for four commands. Every clock
  scenario is unchanged. Most have single writes, so `SpeculativeBatchScenario` repeats their faults in a series.
