# Bug 204: TIME reported a wrong wall clock after a pause or a restart

**Found by** an independent tester (model), request records. On a replica whose clock was a day behind, TIME was a day behind just after a pause of 1 s or a restart. A PEXPIREAT computed from it would delete its key.

**Cause.** TIME used the estimate of the shard's time, which is the bare wall clock while there is nothing to extrapolate from.

**Fix.** On a copy's port, TIME waits up to 1 s for a confirmed time, and then fails with `TRYAGAIN`. An EXEC with keys and TIME on a primary is repeated or refused whole, as a script already was.
In any other EXEC or script, TIME waits 100 ms and fails with `ERR`, so that no client repeats the commands around it. The seed port still reports the machine's clock.

**Tests.** The two of `TimeCommandTest`.

**Cost.** TIME is unavailable for as long as the copy reports `unconfirmed_clock`.
