# Bug 506: planned failovers in quick succession hold replies for 250 ms

**Found by** [the measurements of release 0.5](release-0.5-measurements.md). **Partly fixed.**

**How it showed.** In five planned failovers, writes paused for 260 ms. The load generator gives up on a
silent former primary after 250 ms, and so counted hundreds of unknown outcomes.

**Cause.** A copy that is promoted within 5 s of redirecting a connection
[repeats that redirect](bug-348-promotion-closes-a-connection-in-use.md), in case the rest of a stalled
pipeline is still to come. To let the retry through, it holds its replies until the input has paused for
250 ms. `tests/known_bugs/cases/renewed_redirect_holds_replies.py` shows this hold, and none without the
earlier redirect. That the generator's unknown outcomes come from it is inferred.

**Fix for redis-py.** Its recommended timeout is 0.3 s, after which it repeats writes that may have
executed. `pinkv failover` now waits until its redirects have expired, as it did for ioredis and GLIDE.
That delays a second failover by up to 7 s.

**Still open** for other clients, and for promotions that cannot wait.

| Option (reasoned) | Why not |
| --- | --- |
| [The common rule of pipeline order](pipeline-order.md) | It defines the hold, and does not shorten it. |
| Sending the repeated redirect at once | Its retry would look like the pipeline's rest, and be redirected again. |
| A shorter hold | Below one retransmission timeout, a lost packet reorders the pipeline. |
| No renewal | That is [bug 8](bug-008-pipeline-runs-after-refusal.md). |
| Waiting for every client | It would work. But any client with an old slot map would then delay each planned failover by 7 s. The report should first say whether a connection really has a redirect to renew. |

**Test.** `RequestOrderTest.PlannedFailoverWaitsUntilTheRedirectsOfRedisPyExpire`.
