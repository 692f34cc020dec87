# Bug 556: after one long refused pipeline, the later short ones reorder (open)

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

**Left to try.** Release such a hold when the reply queue is full, as `PipelineRefusals` does. That changes
every multiplexer's replies in an overload, so it needs the measurements of
[admission control](admission-control.md) again. Removing the exception instead would keep a multiplexer's
slots refused for most of an overload (reasoned).

**Test.** `long_pipeline_unprotects_later_ones.py`, an expected failure.
