# Bug 556: after one long refused pipeline, the later short ones reorder

**Found by** an independent tester (model), stock clients. Release 0.5 has it too.

**How it shows.** While a key is overloaded, a client sends one refused pipeline over 1.2 s, which is beyond
the promise. It then sends pipelines of 200 ms, and reads all replies of each before the next. In each of
those, 103 to 144 writes execute after an earlier one on their slot was refused.

**Cause.** The exception for multiplexers in the fix of [bug 415](bug-415-back-to-back-pipelines-reorder.md).
A connection that has used up its pauses gets its refusals at once, so it never pauses between pipelines, and
its input looks exactly like a multiplexer's. Each refusal renews the exception. It ends with a pause of
250 ms, or after 900 ms without a refusal.

**Failed attempt.** Only a held reply tells the two apart: a multiplexer goes on sending. So `LoadShedder`
held the replies of the last input until more input arrived, for as long as the exception applied. In the
simulator, all three short pipelines then kept their order, against none before.

But a connection with 1 MiB of held replies receives nothing, so no input releases its hold. The table has one
simulated multiplexer with 64 requests in flight for 1.5 s. Half of them read one value, and 2% go to an
overloaded key.

| Value | Replies without the hold | With it | Slowest reply without | With |
| --- | --- | --- | --- | --- |
| 100 B | 22,098 | 22,098 | 5 ms | 5 ms |
| 30 kB | 22,017 | 22,017 | 5 ms | 5 ms |
| 100 kB | 13,440 | 505 | 12 ms | 268 ms |

The guess that a small number of requests in flight would stall was wrong: from 2 to 64, they lost nothing.

**Fix.** Hold only the *last* reply, and only once the connection waits for input. It blocks no other reply,
and the connection is receiving, so the next input always releases it. A client that waits for it pauses for
250 ms, which ends the exception. For admission and for the end of a refusal, that reply counts as sent.
Otherwise every such connection would stay a multiplexer, and a refused slot would lose a second batch.

One simulated multiplexer sends the same mix, with a commit of about 3 ms. These are its replies in one second of
the exception. The slowest took 5 ms on both sides, and 12 ms in the third row.

| In flight | Value | Without the hold | With it |
| --- | --- | --- | --- |
| 64 | 100 B | 8,000 | 8,000 |
| 64 | 30 kB | 8,008 | 8,000 |
| 64 | 100 kB | 6,122 | 6,122 |
| 8 | 100 kB | 1,857 | 1,886 |
| 2 | 100 B | 495 | 498 |

**Cost.** Within 900 ms of a refusal, the last reply of each batch of a multiplexer waits for its next request,
or 260 ms, and may take a packet of its own. The CPU cost of that on a saturated loop was not measured.

**Tests.** `PipelineTimingTest.OverloadRefusesTheRestOfEachPipelineAfterALongOne`, and
`OverloadTest.RefusedMultiplexerIsNotStalledByItsHeldReply` for the failed attempt's stall. The first version of the
former passed without the fix: its commits were faster than its packets, so it never counted as a multiplexer.
The tester's script has no reordered write in any of its five pipelines.
