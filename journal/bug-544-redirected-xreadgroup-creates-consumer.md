# Bug 544: a waiting XREADGROUP that is redirected has created its consumer

Found by an independent tester (model), core. Open: no fix keeps all promises.

**Effect.** A new consumer waits in XREADGROUP during a failover, and gets `MOVED`. The new primary
lists that consumer, although a redirected write is promised not to have executed. No entry is
delivered or lost, and the repeated command would create the same consumer.

**Cause.** The first attempt commits the consumer, and a later one is refused.

**Why it stays.** Three promises meet. XINFO CONSUMERS lists a waiting consumer, as in Valkey, and
that read is linearizable, so the creation is committed during the wait. A failover redirects the
waiter. And a redirect has had no effect. The copy that redirects can no longer write, and an undo by
its successor would take back what a client has seen. Valkey 9.1 gives up the third too: in a run, a
waiter whose slot was removed got `CLUSTERDOWN`, and its consumer remained.

**Rejected, by reasoning.** Creating the consumer only with the reply hides waiting workers from
XINFO, by which monitors count them. An early null in place of `MOVED` is an answer that `BLOCK 0`
never has, and a read that a deposed primary cannot confirm.

The manual of streams now names the exception.

**Test.** `tests/known_bugs/cases/redirected_xreadgroup_creates_consumer.py`, an expected failure.
