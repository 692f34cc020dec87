# Bug 558: replica reads exhausted redis-py's redirects in a rolling restart

**Found by** an independent tester (model), stock clients. It was a regression of the fix of
[bug 414](bug-414-replica-read-overtakes-redirected-write.md), and was never released.

**How it showed.** With `ROUND_ROBIN_REPLICAS` or `RANDOM_REPLICA`, up to 15 GETs failed with
`TTL exhausted` when the primary's node got `SIGTERM`, in 8 of 15 runs.

**Cause.** One read on the last replica was redirected during the handover. The replica then repeated that
redirect for up to 900 ms, on the assumption that the retry goes to the primary. With these strategies,
redis-py ignores the target and picks a replica again at once, 16 times.

An existing test had shown this: it read a slot right after a redirected read, and failed. The fix of 414
wrongly added a pause to that test.

**Fix.** On a READONLY connection, the redirect of a read-only command covers only the input that arrived
before the error was sent, as in 0.5. Any other redirect still covers its whole pipeline. The condition is
the command's `readonly` flag, since EVAL may write without having the `write` flag.

**Cost.** As in 0.5, a replica's read or SPUBLISH can overtake a redirected read from an earlier packet.
None overtakes a write.

**What remains** (reasoned). After a redirected *write*, a former primary still redirects that connection's
reads of the slot for up to 900 ms. If it is the only replica, such a client can use up its attempts there.

**Tests.** `RequestOrderTest.ReplicaServesTheRetryOfARedirectedRead`, and
`test_slow_script_renews_the_keys_that_were_alive_at_its_start` without the pause. Both fail without the
fix. `ReplicaReadDoesNotOvertakeARedirectedScriptOrBlock` checks the other side. The rolling restart
that showed the bug failed no request in 12 runs.
