# Bug 13: a primary confirmed the jump of its own clocks

**Found by** two independent testers (models), history and migration.

**Symptom.** In a healthy cluster, the primary's wall and monotonic clocks jumped forward together by 4 s. A key with `EX 4` expired at once, for good.

**Cause.** After a gap of up to 5 s a copy kept its correction as an extrapolation. The first replica's reading arrived alone, counted as a tie, and the
extrapolation, which was the jumped clock, decided it.

**Fix.** Every noticed gap (600 ms) discards the correction. A tie is broken only once every member has answered or failed. Copies on one host no
longer trust their clock after a restart merely because etcd runs on that host too.

**Test.** `ClockConfirmationScenario.JumpOfBothClocksDoesNotConfirmItself`. The simulator had no jump of a monotonic clock; now a host's random
forward jumps of up to 2 s move both clocks.

**Cost.** After a stall, a copy needs another machine's clock. With two hosts, one down and etcd only on the other, requests that depend on the time
get `TRYAGAIN` after a restart or a stall of that host, until the first returns or is drained.

**Rejected.** Only waiting for the third member: it leaves [bug 14](bug-014-replica-clock-moves-the-time.md).
