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
While a loop buffers over 16 MiB, that one read has 4 KiB, which may be less than a TLS record. Such a
connection still learns of its input later.

**Tests.** `StaggeredInputThatArrivedDuringAPausePrecedesItsTimeout`,
`InputBeyondATurnsBudgetThatArrivedDuringAPausePrecedesItsTimeout` and
`OneDispatchServesThousandsOfReadySockets` fail without the fix.
