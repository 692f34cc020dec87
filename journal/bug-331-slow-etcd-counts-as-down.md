# Bug 331: a slow etcd counted as down

Found by an independent tester (model), outages. Fixed.

**How it showed.** With each reply of etcd delayed by 2.2 s, no failover ended.

**Cause.** Every request had a timeout of 2 s. Each swap took effect, but its sender never learned that.

| Option | Verdict |
| --- | --- |
| A longer fixed timeout | A member that is paused or cut off then costs that long, in every failover that meets it |
| Double the timeout at each retry | An etcd that is *down* doubles it too. After a minute every call takes the maximum, also the one before a primary asks the other nodes to renew its lease, and the first one after etcd's return. |
| Double it after a late answer | Chosen |

**Fix.** A request that times out fails as before, but its connection stays open for up to 16 s. If the answer arrives, the timeout becomes twice what
that request had. Answers in time count with their latency, so a latency that rises gradually causes no timeout. A sample lasts a minute.

- The loops of a process share the samples. A copy's loop sends nothing for hours, and would otherwise start each failover with the minimum.
- Reads and transactions have separate samples. A slow disk delays only transactions, and must not lengthen the 300 ms in which a read finds a working member.
- A late answer counts as its request's timeout, and not as its latency. One pause of 15 s would otherwise set the maximum for a minute.

**Result.** With replies delayed by 0.3, 1.2 and 2.2 s, a failover took 0.6, 2.5 and 4.4 s: two swaps. Since a failover no longer waits for etcd, it takes 0.1 s in each case
(one run each, on a busy machine).

**Tests.** `EtcdFaultsTest.TimeoutsGrowUntilASlowEtcdAnswersInTimeAndShrinkAfterwards` and `SlowTransactionsRaiseOnlyTheirOwnTimeout`.
