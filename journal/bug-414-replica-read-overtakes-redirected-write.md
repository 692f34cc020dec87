# Bug 414: on a former primary, a read or SPUBLISH overtook its pipeline's redirected write

**Found by** two independent testers (models), request records and serving path.

**How it showed.** After a planned failover, `SET cart new` got `MOVED`, and a later packet's `GET cart`
on the same READONLY connection returned the old value. SPUBLISH announced the refused write, even
without READONLY.

**Cause.** A replica covered only the input that had arrived before it sent `MOVED`. That was deliberate:
each repeated refusal prolongs the pipeline, and a replica does not drain, so a busy slot would have been
redirected forever. SPUBLISH used the replica's rule on a primary too.

**Fix.** A replica follows [the common rule](pipeline-order.md), but its repetitions do not prolong the
pipeline. The primary can answer those requests, so nothing is held. A connection's first READONLY ends
that cover, since it is how a client answers the redirect of a read. SPUBLISH and SSUBSCRIBE use the
copy's real role. On a READONLY connection, a redirected read starts no such cover, which at first it did
([bug 558](bug-558-replica-reads-exhaust-redirects.md)).

**Cost.** After a redirected write, that connection's reads of the slot go to the primary until it pauses for
250 ms, or for 900 ms at most.

**Tests.** `PipelineTimingTest.ReplicaRedirectsTheRestOfAPipelineAfterItsWrite`,
`RedirectCoversThePipelineDuringWhichItsCopyIsPromoted`, and
`RequestOrderTest.ReplicaServesABusySlotAgainAfterARedirectedWrite` and
`RenewedRedirectCoversOneShardMessageButNotItsRetry`.
`ReplicaReadDoesNotOvertakeARedirectedWrite` had required the overtaking read, and now forbids it.
