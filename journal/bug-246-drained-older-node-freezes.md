# Bug 246: a drained node of 0.3.0 served an outdated topology after the upgrade

**Found by.** An independent tester (model), operator tools. A regression of [bug 231](bug-231-older-node-starts-after-upgrade.md).

**Symptom.** The node ignored etcd, and redirected its clients to a dead node.

**Cause.** The upgrade was recorded without regard to drained nodes, and this one could not decode the new cluster record.

**Fix.** `upgrade_incomplete` names a drained node of an older release, and the record waits, until that node is upgraded or marked as down.

**Test.** `UpgradeScenario.ClusterRecordExcludesOlderReleasesOnceNoneIsLeft`.

**Cost.** After such a node stops, the upgrade ends half of `repair-delay` later.
