# Bug 562: `status` reported an etcd with a slow disk as unreachable

Found by the developers, after `LocalClusterTest.ReplacesANodeAndResumesAfterDown` had failed once in CI, under ASan. Fixed, with a remainder.

**How it showed.** CI kept only the test's name, so **the cause of that failure is inferred.** The test passed 120 runs of the release build and 128 under ASan, and 36 more with twelve runs
sharing two CPUs. On a file system that was frozen for up to 2 s at random, 17 of 32 runs failed, all in one of the two checks that the cluster is healthy after `local up`.
The outputs that we read said "etcd is unreachable".

**Wrong guesses.** CPU starvation; a SIGKILL by `local down`; the new rules for orderly stops.

**Cause.** `status` sent etcd a read and a transaction at the same time, and gave each 500 ms. A slow transaction is tolerated, but etcd answers a linearizable read only after it has synced
its log. So the command's own transaction could delay its read, and one sync of over 500 ms made the cluster "degraded".

**Fix.** The transaction follows the read. If the read takes over 125 ms, the transaction starts anyway, because it also makes the client look for a working member of etcd.

**Remainder.** A read still waits for the sync of anyone else's transaction. `status` must answer within a second while etcd is down, so it cannot tell such a stall from an outage.

**Cost.** `status` takes one round trip to etcd longer.

**Tests.** `HealthScenarioTest.StatusDoesNotWaitForItsOwnTransactionOnASlowEtcd` fails without the change. Because of the remainder, `LocalClusterTest` asserted that its disk never stalls. It now runs
alone, repeats `status` only while that says that etcd does not answer, and prints the nodes' logs after a failure. It then passed 80 of 80 runs of the release build on the frozen file system. `.ci/run` repeats failed assertions at the end of its output.
