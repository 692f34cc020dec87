# Bug 252: a small step of most clocks closed connections, so clients repeated writes

**Found by.** An independent tester (model), client histories. A regression of [bug 201](bug-201-paused-primary-uses-outdated-time.md).

**Symptom.** Three clocks stepped forward by 0.7 s. In 11 of 18 steps, default redis-py applied an INCR twice, on a key with a TTL of one day.

**Cause.** When the agreed time moved ahead by over 500 ms, every held reply that had used the time or seen any deadline failed. For a write, that closes the connection.

**Fix.** A reply that only saw keys alive records their earliest deadline, and passes if the corrected time is still before it. A write that
uses the time has waited for a round since it arrived, so its reply no longer depends on later corrections.

**Tests.** `StoppedClockScenario.WriteToAKeyWithADistantDeadlineIsAcknowledged` and `ForwardStepOfAllClocksClosesNoConnection`.

**Limit.** The connection still closes if a written key's deadline lies within the step, or if a read that used the time, such as TTL, is held before a write.

**Cost.** 8 bytes per held reply.
