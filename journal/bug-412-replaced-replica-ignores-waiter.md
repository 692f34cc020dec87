# Bug 412: XREAD BLOCK on a replaced replica missed entries

Found by an independent tester (model), records. Fixed.

**Effect.** During `replace-node`, a reader that waited on the old replica got null 7 s after an XADD
was acknowledged. With `$` it skipped that entry for good.

**Cause.** There were two. A replaced replica [defers its log](file-shipping.md) after 1 s without a
read, and a waiter did not count as one. And the attempt at the timeout reused the read index of the
first attempt, so any lagging replica could answer with a null that was stale.

**Fix.** A port with a blocked client requests the apply four times a second. The last attempt takes
a new read index, and is redirected if that fails. An attempt after a write needs none: it returns
entries, and the client continues from their ids.

**Rejected.** The new read index alone leaves `BLOCK 0` waiting for the whole sync. Redirecting
waiters when the deferral begins would disturb clients to save CPU on a node that is leaving.

**Cost.** A replaced replica with a waiter applies its log, like one that is read. A timeout on a
replica takes a round trip to the primary.

**Tests.** `ApplyDeferralScenario.BlockedReaderPreventsTheDeferral` and
`BlockedClientsTest.TimeoutOnALaggingReplicaMissesNoAcknowledgedEntry`.
