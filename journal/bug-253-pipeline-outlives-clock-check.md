# Bug 253: a pipeline uses an outdated time after a pause of the primary's VM

**Found by** an independent tester (model), time and replies. It remained after [bug 201](bug-201-paused-primary-uses-outdated-time.md#second-fix).

**Symptom.** With one replica down, the primary paused for 10 s with its clocks, inside a pipeline that began with a script or SET EX. Another client's
`MSET session new marker x` arrived at the resume and got OK. The pipeline's `EXPIRE session 8` returned 1, and `session` was gone 0.6 s after the MSET was sent.
A pipelined MGET showed `marker` beside a key that had expired 7 s before it was sent.

It showed in 6 of 6 trials when the other hosts' packets came 0.3 s after the resume, and in 0 of 9 with at most 0.05 s.
Version 0.3.0 gave the wrong MGET in 3 of 3, but still had `session` after 0.5 s.

**Cause.** `is_clock_checked` holds until the connection's next receive. The old time is valid only for a request that is ordered before the pause, but this one runs
after a write that arrived later. Since the fix of bug 252, `CommitTransaction` also drops `time_version` for such a request, so its reply is released.

**Invariant.** A request's time is not earlier than the arrival of any request that executed before it. Nothing on the paused machine shows the pause, so each of those
arrivals must precede the start of a confirmed round. It does not matter whose round that is.

**Fix.** The primary counts the requests that it admits without a check, and a connection's check is current only while that count is unchanged. A write that depends on the time
repeats a check that is not current. While such a write waits or runs, every other request has a check first, so one repetition is enough, and nothing overtakes a script that
waits for a lock or adds a key. Any other request keeps its `time_version` unless its check is current. A write that depends on the time never keeps it, so bug 252 stays fixed.

The round of a current check also confirms the epoch, as a read index does. A read that has waited for one needs no second round.

| Rejected (reasoned) | Problem |
| --- | --- |
| Keeping `time_version` | EXPIRE would still be logged, and bug 252 would return |
| Only repeating the check | Under load, another request invalidates each repetition |
| Repeating it under the key's lock | One write per round trip on a hot key |
| Counting only writes | A read sees no lock after the pause, and then a lock is granted that has nearly expired |
| Counting by slot | A pipeline orders requests across slots |

**Wrong guess.** FLUSHALL seemed to need a check too. It holds the slots until it is committed, and that acknowledgement reveals the pause.

**Tests.** In `StoppedClockScenario`: `RequestFromBeforeThePauseDoesNotExpireALaterWrite`, which also showed the loss with a single script and no pipeline,
`PipelineFromBeforeThePauseShowsNoExpiredKeyBesideALaterWrite` and `DeadlineCountsFromAfterEachRequestThatPrecedesIt`. All failed before.

**Cost.** A plain write that arrives beside a script, an EXEC or a TTL write takes one more round trip. A pipeline repeats its check if an unchecked request ran between two of its writes.
The table has `pinkv-bench` on one shard of three local nodes on an idle 32-core AMD EPYC VM, with 50,000 keys and Zipf 0.99. Each version ran three times for 3 s, alternately, and every answer was right.
The later one also has the fixes of bugs 199 and 254 to 256.

| Workload | Connections × pipeline | Writes/s before | After | Median write before, ms | After |
| --- | --- | --- | --- | --- | --- |
| `session` | 256 × 1 | 68,400 to 71,700 | 61,600 to 66,400 | 2.2 to 2.3 | 2.3 to 2.5 |
| `session` | 64 × 16 | 167,000 to 176,000 | 155,000 to 170,000 | 2.9 to 3.1 | 3.0 to 3.3 |
| `mixed` | 8 × 1 | 4,170 to 7,640 | 6,490 to 7,710 | 0.70 to 0.76 | 0.72 to 0.86 |
| `mixed` | 256 × 1 | 79,300 to 82,100 | 58,500 to 70,300 | 2.0 to 2.1 | 2.5 to 3.0 |
