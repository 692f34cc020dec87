# Bug 445: a second orderly stop counted as a crash

Found by an independent tester (model), elections, on real processes.

**How it showed.** All nodes stopped in order. One started alone, and was restarted by SIGTERM. A second
one started, and the shard waited for the third, in 5 of 5 runs.

**Cause.** The start consumed the stop, but its proof needed a running peer. The second stop then found
an untrusted copy, and recorded nothing.

**Fix.** Under the [new rule](bug-399-late-stop-record.md), such a stop passes the unfinished proof on.
It keeps the last trusted incarnation, adds its own as harmless, and keeps the members that have had a
role at each registration. A copy that was still recovering, or had not opened, keeps its entry
unchanged. Recording the copy as trusted, or from its own incarnation on, would hide an earlier start
without etcd.

**Limits.** The proof survives 14 such stops in a row, because a member remembers only 16 starts. A
process that crashes or exits with an error after its registration passes nothing on.

**Tests.** `OrderlyStopsInARowKeepTheTrust` and `SecondOrderlyStopHidesNoStartWithoutEtcd` in
`OutageScenario`, and `second_orderly_stop_is_distrusted.py` on real processes.
