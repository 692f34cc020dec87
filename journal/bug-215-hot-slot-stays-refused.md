# Bug 215: a healthy primary repeats an outdated refusal for a hot slot

Found by an independent tester (model), clients and memory. The fix of [bug 8](bug-008-pipeline-runs-after-refusal.md) caused it.

**How it showed.** One connection sent 3,000 SETs per second, 30% on one key, to a copy that then became the primary. That key kept getting `MOVED` for up to the whole 22 s of the run.

**Cause.** A refusal covers each request of its slot that arrives before it is sent, and a repeated refusal counted like the first. It queued behind the uncommitted writes of other slots,
so the slot's next request always arrived earlier. Draining ended after about 1 s, but started again.

**Fix.** When draining ends for the second time, the refusals that the primary only repeated cover no further input. The original one still does until it is sent. The pipeline therefore ends at a pause
between two requests, as documented. A sender that stalls once is treated as before.

| Rejected | Why (reasoned) |
| --- | --- |
| A repetition never covers anything | The pipeline would end when the first error is sent, at any point of the input. |
| Stop reading until the errors are sent | The same requests execute, only later. |
| Refuse the other slots too, so that no commit delays the errors | It fails healthy requests, and those in flight still arrive after the last error is sent. |

**Limit.** A client that never waits for its replies always has a request in flight. The first one that executes was sent before the last error was received.

**Test.** `RequestOrderTest.RepeatedRedirectEndsOnAConnectionThatNeverPauses`.

**Cost.** None in format or protocol. Speed was not measured.
