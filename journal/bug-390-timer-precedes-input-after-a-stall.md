# Bug 390: after a stall of the server, timers preceded input that had arrived

Found by a model that read the input path.

**Symptom.** After a stall of over 250 ms, a later write of a refused pipeline could execute,
although its sender had not stopped. The client's retry would then follow that write. This was shown
on sockets only: pipelines under random `SIGSTOP`s did not reach it.

**Cause.** A refusal ends when its connection has had no input for 250 ms. That is sound only if the
first turn after a stall reports all input before it runs a timer. Three paths did not:

| Path | Released |
| --- | --- |
| A [staggered](staggered-input.md) tick postponed half of the busy sockets | No |
| Sockets beyond the turn's budget of 4 MiB were skipped without a notification | Yes |
| A dispatch stopped after 4,096 events. The other sockets were also dated as empty at that time, so the stall counted as `InputTimes::silence`. | The limit was, the silence was not |

**Fix.** A turn that starts 40 ms or more after the previous one postpones nothing, and reads each
socket once even beyond the budget. A dispatch takes as many events as there are sockets. The kernel
reports them in order, so that covers all that were ready at its start.

Lifting the budget altogether was rejected, because a long turn would make the next one long too.

**Tests.** `StaggeredInputThatArrivedDuringAPausePrecedesItsTimeout`,
`InputBeyondATurnsBudgetThatArrivedDuringAPausePrecedesItsTimeout` and
`OneDispatchServesThousandsOfReadySockets` fail without the fix.

## The remainder over TLS

While a loop buffers over 16 MiB, that one read has 4 KiB, which may be less than a TLS record. The
connection then got no input, and its timer ran.

It was reproduced on release 0.5: 60 connections had 560 KB each behind a WAIT, and the node was stopped
for 270 ms while a write of 15 KB followed a refused one. That write executed in 3 of 3 runs, and in none
of 3 without those connections. No stall is needed either: a record that takes over 250 ms to arrive has
the same effect.

**Second fix.** [A pause](pipeline-order.md) starts at the socket's last input, whether or not that has
completed a record. So the timer no longer relies on the connection having seen the input. A stall also
used to count toward the second after which a pipeline ends, and now counts as 100 ms at most.

**Test.** `test_part_of_a_tls_record_is_no_pause_of_its_sender` sends a record byte by byte. The trial
with the stopped node now holds in 3 of 3 runs. `PipelineStallTest` covers the stall.
