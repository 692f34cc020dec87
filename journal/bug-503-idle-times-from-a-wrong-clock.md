# Bug 503: a replica with a wrong clock reported wrong idle times

**Found by** an independent tester (model), clocks. Fixed.

**Symptom.** With one replica's clock an hour ahead, its `XPENDING ... IDLE 600000` listed an entry that had been delivered 7 ms before, and XINFO CONSUMERS reported an
hour. A job that deletes idle consumers would have deleted a live one. A primary with an unconfirmed time did the same.

**Cause.** In a shard without deadlines, the logged time stands still. Idle times then fell back to the raw wall clock, on the wrong guess that a time which is only
displayed does no harm.

**Fix.** `Transaction::ReadDisplayTime` uses the replica's agreed time, as TIME does. Without one, a replica redirects, and a primary waits and then answers `TRYAGAIN`.

**Rejected** (reasoned). Logging the time for each such read costs a commit. Always redirecting takes these reads away from replicas.

**Test.** `ClockConfirmationScenario.IdleTimesNeverComeFromAWrongClock`, which fails with the fallback.

**Cost.** XINFO CONSUMERS and the extended XPENDING wait while the primary's time is unconfirmed.
