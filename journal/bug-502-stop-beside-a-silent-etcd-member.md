# Bug 502: a stop went unrecorded beside a silent etcd member

Found by an independent tester (model), clocks, on real processes.

**How it showed.** During a rolling restart, a machine with the other replica and an etcd follower froze.
The stopping node logged that its copies would start as after a crash, and the shard then waited for the
frozen machine, in 3 of 3 runs.

**Cause.** The stop gave its read of etcd 1 s, and the client changes its member only after 2 s.

**Fix.** Under the [new rule](bug-399-late-stop-record.md) a stop does not use etcd. Retrying on other
members, as the tester proposed, would still have failed with a slow etcd or during its election. A stop
without etcd is also 1 s shorter now.

**Not changed.** Other short reads of etcd also end before the client would change its member. A takeover
and the lease then do without etcd.

**Test.** `OutageScenario.OrderlyStopNeedsNoEtcd`.
