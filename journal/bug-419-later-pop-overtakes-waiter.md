# Bug 419: a later BLPOP overtook an earlier waiter

Found by an independent tester (model), data types. Fixed.

**Effect.** A waits in BLPOP. B sends BLPOP while a script that will push holds the key's lock. B got
the element, and A timed out.

**Cause.** A new request let woken clients go first, but checked that only before its attempt. B was
in the lock's queue before the push woke A.

**Fix.** An attempt is rolled back if, in the step that would commit it, an earlier client of one of
its keys is awake. That also covers a client that is already in the queue: its attempt at the
timeout, or for another of its keys, could overtake in the same way.

**Trap.** Such a client must not wait only for the queue to settle. If it becomes the first itself,
nothing else would settle it, so a wakeup ends that wait too.

**Cost.** One lookup per key when a blocking command commits, and only while some client waits.

**Tests.** `BlockedClientsTest.RequestThatQueuedForTheLockDoesNotOvertakeAWokenClient` and
`LastAttemptDoesNotOvertakeAWokenClient`.
