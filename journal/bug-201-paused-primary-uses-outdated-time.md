# Bug 201: a primary whose clocks had stood still answered with its outdated time

**Found by** an independent tester (model), request records. No failover was possible, and the primary's VM was paused for 10 s with both of its clocks. `SET lock NX EX 12`,
sent just before it resumed, got OK, and a second client had the lock 2 s later. Reads of keys that had expired during the pause, and TIME, had the same window. 0.3.0 has it too.

**Cause.** The copy saw no discontinuity, so its time stayed confirmed until the next poll, and the queued requests executed first.

**Fix.** Every log stream message carries its sender's time, continued by the monotonic clock. A delay only makes that earlier, so a new lead of over 400 ms contradicts the receiver's
clock and starts a vote. Copies on the same host cannot end that vote. Every reply already waits for a message that was sent after its execution. One that used the time, or saw a key
with a deadline alive, now also waits for such a vote. It fails if the time then moves ahead by over 500 ms, or is not confirmed within 4 s. A read gets `TRYAGAIN`. A write is
logged already, so its connection is closed without a reply. TIME has no acknowledgement, and waits for a vote of its own.

**Rejected** (reasoned).

| Option | Problem |
| --- | --- |
| A vote for each new deadline | A round trip for each TTL write, and a silent replica stalls them all |
| The time only in the first acknowledgement after a silence | A stuck clock causes no silence while there are requests |
| Failing the replies at the contradiction, without a vote | One replica's wrong clock would close connections |
| Discarding the contradicted extrapolation | If the sender's clocks have jumped, no copy has one left |

**Tests.** The five of `StoppedClockScenario`. Four show a wrong answer without the fix; the fifth shows that a replica's jump fails no request. The tester's script holds in its three variants.

**Cost.** Format level 4: a field in `StreamAppend` and `StreamAck`, sent once every node has that level. TIME on a copy's port takes a round trip, and up to 2 s when a member has
just become silent. The speed of other requests was not measured; they get no further message or wait.

## Second fix

A developer (model) reproduced the cases that the first fix had left, and found one more. Each test in `StoppedClockScenario` failed before.
With real processes under libfaketime, EXPIRE and a nested TIME were 10 s early before, and not after. The tie that a paused clock won is in [bug 200](bug-200-paused-clock-wins-tie.md).

| Case | Fix | Test |
| --- | --- | --- |
| The write without a reply was logged with the outdated time. EXPIRE ended a key 10 s early, PERSIST revived one, and RENAME replaced a live key with an expired one. | Such a write first waits for a confirmation round that started after it arrived. It holds no lock meanwhile, and the requests of one receive share the round. | `WriteWithoutAReplyDoesNotUseAnOutdatedTime` |
| Copies on the paused host confirmed each other's reads | A round needs a remote voter, as a commit does. The read index of a replica on the primary's host waits for a round. | `CopiesOnThePausedHostDoNotConfirmEachOthersReads` |
| TIME in a script or an EXEC without keys had no vote | Its first TIME waits for one. It keeps the time of the start, unless that proves outdated. | `TimeIsNotOutdatedInAScriptOrAnExecOrOnASharedHost` |
| After a pause of 15 s, a copy on the same host completed TIME's vote | A vote needs another machine's reading | The same |

The writes that wait are scripts, EXEC, SET with an option, the other commands that set or remove a deadline, and those on several keys except DEL, UNLINK and MSET.
Any other write at worst changes a key that has expired, which equals not executing it. After a pause that follows the round, the time is not earlier than the request. That was wrongly taken to be harmless: the request can execute after a write that arrived later ([bug 253](bug-253-pipeline-outlives-clock-check.md)).

| Rejected (reasoned) | Problem |
| --- | --- |
| Replicas refuse a batch with an old time | The primary has logged it, and may be elected again |
| Shifting the deadlines afterwards | It misses RENAME, a stored TIME, and a crash before the shift |
| Waiting at the commit, only if the time was used | The transaction holds its keys for a round trip |

**Failed attempt.** Fixing the time at a script's first TIME broke `TimeIsThatOfTheStartOnEveryPort`.

**Changed test.** `DeadlineFromAnOutdatedTimeIsNotAcknowledged` required the closed connection. It now requires `TRYAGAIN` and no key, or OK and the right deadline.

**Cost.** One more round trip for those writes, unless they come [in a series](speculative-batches.md), and for reads on a replica on the primary's host. A primary's reads wait for a silent remote voter, as its writes do.
The table has `pinkv-bench` on one shard of three local nodes on an idle 32-core AMD EPYC VM, with 50,000 keys and Zipf 0.99. Each version ran three times for 3 s, alternately, and every answer was right.

| Workload | Connections × pipeline | Writes/s before | After | Median write before, ms | After |
| --- | --- | --- | --- | --- | --- |
| `session` | 1 × 1 | 963 to 1,022 | 819 to 904 | 0.65 to 0.68 | 0.78 to 0.88 |
| `session` | 256 × 1 | 55,100 to 70,400 | 57,400 to 60,500 | 1.9 to 2.0 | 2.6 to 2.8 |
| `session` | 64 × 16 | 168,000 to 185,000 | 130,000 to 143,000 | 2.6 to 2.7 | 3.7 to 4.1 |
| `mixed` | 256 × 1 | 58,600 to 59,400 | 50,000 to 62,100 | 2.7 to 2.8 | 2.6 to 3.1 |
