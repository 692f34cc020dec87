# Bug 8: a pipeline's start is refused and its rest runs

**Found by** an independent tester (model), retries. After 11 s without a quorum, one redis-py pipeline of 1,000 INCRs left the counter at 1,536.

**Cause.** Each request was routed afresh, and each receive of 16 KiB restarted the 8 s routing timeout. Every retryable error had that flaw: `MOVED` from a copy that
then becomes the owner, and `TRYAGAIN` for a locked key, a repair or an unconfirmed clock.

**Fix.** `PipelineRefusals` remembers the refused slots of a connection, and their later requests get the same error until the pipeline ends. The same text matters: ioredis repeats a
pipeline only if all its errors are equal. FLUSHALL, SCAN and the like count as requests on every slot.

RESP does not mark the end of a pipeline, and a retry looks exactly like its remainder. A request is covered if it began to arrive before the error was sent, which is exact,
or before the connection has since waited 250 ms for input. To let an immediate retry through, the connection holds its replies until the input has paused that long: a client that
waits for them has then sent everything. `MOVED` is sent at once, and the hold starts only if the copy could execute a covered request as the primary.

| Rejected | Why (reasoned) |
| --- | --- |
| Refuse only the input that has been received | The rest may be in the kernel, or in the client's blocked `send`. |
| Close the connection | Exact, but redis-py then repeats the pipeline on all shards. After `MOVED` it would close connections in planned failovers. |
| Refuse the slot for a fixed time | The end of that time splits a pipeline again. If each refusal extends it, a client that retries quickly never gets through. |
| Hold every `MOVED` | Adds 250 ms to every migration and failover. |
| Never refuse | Clients without a timeout hang for the whole outage. |

**Still open.** A sender that stalls for over 250 ms exactly between two requests has sent two pipelines. `tests/known_bugs/cases/paused_pipeline.py` shows the reordering.
No fix exists on an open connection. A client that has read the error and then sends a new write produces the same bytes at the same times as one that has stalled, and TCP does not
show whether the error was read. The first must be served, so the second is too. Closing the connection gives its other requests unknown outcomes, although planned failovers promise every request a reply.
On a connection that never pauses, [bug 215](bug-215-hot-slot-stays-refused.md) ends the pipeline.

**Tests.** `RequestOrderTest.RoutingTimeoutRefusesTheWholePipelineButNotItsRetry` (before: 24,966 of 50,000 refused), `RedirectCoversThePipelineAfterTheCopyBecomesPrimary` and
`ReplicaReadDoesNotOvertakeARedirectedWrite`. Stock clients sent 2,000 numbered APPENDs 8.1 s before an outage ended, one run each:

| Client | Before | After |
| --- | --- | --- |
| redis-py 4.3 and 7.4, pipeline | 2,003 and 3,861 stored, out of order | All, in order |
| ioredis, pipeline and concurrent calls | 1,316 without the first; all, out of order | All, in order |
| node-redis, the same; it does not retry | 3 and 1,694, without the first | All refused |
| GLIDE, pipeline | All refused | All refused |
| GLIDE, concurrent calls | Out of order | Out of order: it retries each call independently |

**Cost.** `TRYAGAIN`, and the connection's replies around it, come 250 ms later, or about 1 s on a connection that never pauses. A copy that becomes a slot's primary within 250 ms
of redirecting it repeats that `MOVED` once, with the same delay.
