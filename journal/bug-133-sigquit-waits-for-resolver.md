# Bug 133: sigquit waits for resolver

Found by an independent tester (model), external contracts.

**How it shows.** SIGQUIT waits up to 19 s for the resolver.

**Cause.** Each event loop had a pool of resolver threads, whose destructor joined those that were in `getaddrinfo`.

**Fix.** Lookups run on one queue that is never destroyed, and touch no event loop. See [bug
64](bug-064-first-name-server-down.md).

**Test.** `HostCacheTest.DestructionDoesNotWaitForALookup`. The class is new, so the failure before the change is that
of the tester's script.

**Cost.** None.

**Without the fix.** `HostCacheTest` does not cover the exit of a process, so `test_node_exits_during_a_name_lookup` was added, in which a
node of 0.3.0 still runs 60 s after SIGQUIT.
