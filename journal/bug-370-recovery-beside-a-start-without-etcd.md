# Bug 370: `recover-shard` did not fence a copy that opens without etcd

Found by a reviewer (model), in the simulator. Fixed. No release had it.

**Cause.** The [fence](recovery-fence.md) ignored stopped nodes and closed copies, because both needed
etcd to open, and would learn of the recovery there. [Neither does now](bug-332-no-start-without-etcd.md).

**How it showed.** In each case the old primary was only cut off, and acknowledged writes after the
recovery had begun.

| Case | Fix |
| --- | --- |
| A voter's copy was closed, on a node that answers but is cut off from etcd. It reopened with its promise from memory, and followed the old primary. | The recovery waits until that node's view has the announcement, or until the lease has ended |
| A stopped voter started, and asked only the old primary and a witness that was cut off from etcd | While a silent voter may be a primary, stopped nodes count as silent |
| A stopped node started from the records of two silent ones. These were three of five nodes, so the primary renewed its lease. | The same |

Only a node with a loopback address ever counts as stopped
([bug 343](bug-343-rejected-connection-taken-for-a-stopped-node.md)), so the last two need a cluster on
one machine. Without a silent primary, stopped nodes stay harmless: restarted copies elect only with etcd.

**Tests.** Three cases in `recovery_fence_test.cc`.
