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

**A sender that stalls** for over 250 ms exactly between two requests has sent two pipelines. On real processes, a client sent `APPEND key a` to a replica, stalled while that copy became the primary, and sent
`APPEND key b`. After its retry the value was `ba`.

*No fix exists on an open connection.* Take two clients. The first has sent a request, and stalls for a time T before the rest of its pipeline. The second has sent the same request, read the error,
finished its retry elsewhere, and after T sends an unrelated write. The server receives the same bytes at the same times from both, and TCP does not show whether the error was read. So it must treat them
alike. If it refuses the write for every T, the second client can never use the connection again. If it executes it for some T, the first is reordered. Only closing the connection escapes that.
On a connection that never pauses, [bug 215](bug-215-hot-slot-stays-refused.md) ends the pipeline. [The end of a refused pipeline](pipeline-order.md) has today's rule.

*Second fix.* When a copy seals itself as a candidate, it closes each connection that has been silent since it redirected a request of its own shard. The case above is now a connection error. No request is
in flight, so no outcome becomes unknown, and pools notice the close when they next take the connection. A redirected *read* counts too, because the rest of its pipeline could overtake it just as well; on a
`READONLY` connection it does not, since that stays in use.

*Wrong guess.* The first version closed at the promotion, on the assumption that the FIN would precede every redirect to this copy. Seed 265 of the first 400 disproved it: the former primary redirected two clients
0.2 ms later, and one request crossed the FIN. The seal precedes the activation by a commit and a write to etcd. That version also closed idle connections that had been used since their redirect, which are the
likeliest to be used again.

| Rejected (reasoned) | Why |
| --- | --- |
| Closing busy connections too | redis-py then repeats the writes that its pipeline has executed on other shards ([bug 9](bug-009-clusterdown-repeats-pipeline.md)). |
| Answering the next write with `CLUSTERDOWN`, or closing when it arrives | The same, and for every pooled connection after each second failover. |
| Closing after `TRYAGAIN`, or when a slot migrates here | That connection is in use for the shard's other slots or for the retry, so the close would race with requests. |

*Third fix.* The seal was not early enough either. In seed 4129 a primary came back 0.4 s after a planned failover, and a client whose slot map still named it
sent a request that crossed the close. Any close can cross a request, but only a client with a stale map sends one to a replica, and maps are refreshed within
seconds of a redirect. So a connection now keeps its expired refusals for 5 s without input. A seal within that time renews the redirects until the next input,
which then gets `MOVED` once more, with the usual 250 ms of draining. Only a longer silence leads to the close. That also covers a seal within 250 ms of the
redirect, which the second fix had left open, and which the original test case could hit. Renewing instead of closing after any silence was rejected (reasoned):
after each second failover, every pooled connection would cost 250 ms and two of the client's few permitted redirects. What remains is a client that was silent
for 5 s after its redirect, and sends to this replica within one round trip of the seal. Its request is not executed.

So the 250 ms rule remains after `TRYAGAIN`, for a slot that migrates to the copy, and on a connection that has sent anything since its pipeline ended.
`RequestOrderTest.StalledPipelineIsClosedWhenItsCopyBecomesPrimary` and `test_pipeline_order.py` fail without the second fix; `PromotionClosesNoOtherConnection` has its limits.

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
of redirecting it, or within 5 s by a promotion, repeats that `MOVED` once, with the same delay.
