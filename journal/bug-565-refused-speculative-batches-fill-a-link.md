# Bug 565: one short delay kept a replica's link full of refused speculative batches

Found in unreleased code by an independent tester (model), commits. A regression of [speculative batches](speculative-batches.md). Fixed; no tester has tried to break this fix.

**How it showed.** `SET EX` used 70% of a link of 4 MB/s to one replica, and the link slowed down once, for 0.6 s. From then on it was full, with 1.43 bytes for each written one, and the replica
stayed 2 MB behind. The cluster was unhealthy, and a planned failover to that replica failed. Nothing was lost.

**Cause.** The primary speculated as soon as it had sent the whole log, which meant only that the backlog was in the socket's buffers. The batch arrived over 200 ms later, so the replica refused it
and ignored all that followed. That was sent again, behind the ignored bytes. A refusal paused speculation for eight rounds, so the next batch was late too. The limit on a check's age did not help,
because the other replica confirmed the rounds.

**Fix.** Each stream has a `SpeculationThrottle`. Its replica gets only logged batches in these cases, and the other replica is not affected.

| Condition | Covers |
| --- | --- |
| The last measured acknowledgement took over 100 ms, or the awaited one already has | A backlog, a slow disk, a distant replica |
| A payload of over 256 KiB is unacknowledged | A large value, or the backlog of a new stream, whose delay is not yet known |
| Since a refusal it has not acknowledged 16 new bytes for each repeated one, and 60 s have not passed | Recurring stalls, and any other cause of refusals |

The last rule bounds the repeated bytes at one in 17, or one backlog a minute, whatever the first two miss. The stall itself still repeats its backlog once.

| Rejected | Why |
| --- | --- |
| Only the latency rule | A link that stalls half of the time is fast just before each stall. In the simulator its replica got 1.5 bytes for each written one. |
| Only the backoff | A lagging replica would refuse again after each backoff, and a link above 94% of its rate would never catch up (reasoned) |
| A longer series after a refusal | Rounds say nothing about a backlog, and the healthy replica would lose its gain too (reasoned) |
| The replica keeps the payloads behind a refused batch | It needs memory for a whole backlog, and a new message to say that the batch has passed (reasoned) |

**Result.** The tester's script on real processes, one run each. The figure is the link's bytes for each written byte, 4 to 12 s after the stall. Those before the fix are the tester's; we repeated the first.

| Link, MB/s; load | Before | After |
| --- | --- | --- |
| 4; 70%, 2 clients of 8 KiB | 1.43 | 1.04 |
| 4; 70%, 32 clients of 1 KiB | 1.44 | 1.08 |
| 2; 55% | 1.81 | 1.04 |
| 1; 70% | 1.53, and a demotion | 1.03 |

Each cluster was healthy within about 4 s, and the failover took at most 0.2 s.

**Cost.** After a stall of both replicas' links, writes with a TTL take two round trips for 16 times as long as the stall at a constant write rate, and for at most 60 s. They also do while a
payload of over 256 KiB is in flight to both.

**Tests.** Four cases of `SpeculativeBatchScenario` fail without the change, and each rule has one that fails without it alone: `ReplicaBehindASlowLinkCatchesUpAfterAStall`,
`NoneIsSentToADistantReplica`, `NoneIsSentBehindALargeBatch` and `RecurringStallsRepeatFewBytes`. `HealthyLinksCarryEveryBatchOfALoadSpeculatively` and `SpeculationResumesAfterAStall` guard the gain,
at round trips of 2 and 10 ms. The model is unchanged, because the fix only omits speculative sends.

**Wrong guesses.** We expected a replica with a stepped wall clock to refuse for ever, but it refused once. The test of recurring stalls passed without the fix at first: it read the byte counter only
after its client had connected, and by then the backlog had been sent again.
