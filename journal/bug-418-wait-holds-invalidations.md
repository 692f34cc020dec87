# Bug 418: WAIT held back invalidations

Found by an independent tester (model), records. Fixed.

**Effect.** A tracking client sent `WAIT 2` while a replica was down. Its invalidations and messages
arrived only with the reply, up to 60 s later, and its cache was stale for that long.

**Cause.** A push follows the reply of the running request, and WAIT kept its reply open. The fix of
[bug 365](bug-365-blocked-client-gets-no-pushes.md) covered only waits for keys.

**Fix.** WAIT and WAITAOF close their reply while they sleep. They return no value that a push could
invalidate.

**Traps.** Two other rules used the open reply. A stopping node waits for unfinished requests, so
`HasUnfinishedRequest` now names WAIT. The guard of a closed connection times only an open reply, so
WAIT keeps it open once its client has gone. Unlike a wait for keys, it does not count as new input
afterwards.

**Cost.** None.

**Tests.** `PushTest.WaitForReplicasHoldsNoInvalidationAndDelaysADrain`.
`PushFollowsTheReplyOfTheRunningRequest` had used WAIT as its running request, and so asserted the
bug. It now uses a write that waits for a lock.
