# Bug 59: a replica's read hung with its disk

- **Found by** an independent tester (model), replication.
- **Symptom.** ZSCORE on a READONLY connection got no reply, even after the replica's demotion.
- **Cause.** Members were loaded before routing, and no read on a replica had a deadline.
- **Fix.** Only a serving replica loads before routing. A request that has waited for 1 s, while a disk operation has too, is restarted and redirected.
  The second condition keeps long reads on a working disk running.
- **Remaining.** Commands on the whole keyspace, such as SCAN, cannot be restarted. Since [bug 238](bug-238-keyspace-commands-wait-for-the-disk.md) they get `TRYAGAIN`.
- **Test.** `HungDiskScenario.ReplicaRedirectsAReadThatNeedsItsDisk`.
- **Cost.** One timer per copy, every 250 ms.
