# Bug 159: after `recover-etcd`, `--wait` reported another operation's success

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** A suspended `migrate --wait` exited with 0 when a later failover got its id. The slots had not moved.

**Cause.** The operation counter restarted at zero.

**Fix.** Recovery number N starts it at N times 10^9.

**Rejected.** Comparing the creation time in the command would not protect `pinkv cancel ID`, or older commands.

**Test.** `BalancingTest.RebuiltRecordsNameEveryCopyOnDiskAndTolerateOneMissingVoter`.

**Cost.** Operation ids have ten digits after a recovery.
