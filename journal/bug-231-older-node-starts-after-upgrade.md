# Bug 231: a node of 0.3.0 started in an upgraded cluster

**Found by.** An independent tester (model), file format. A regression of [salted files](salted-files.md).

**Symptom.** An empty node of 0.3.0 got copies whose syncs failed without end. A node that returned to 0.3.0 closed each copy that had a
salted import but no checkpoint since the upgrade.

**Cause.** etcd did not record that the cluster had reached format level 4. Only the version of a manifest stopped an older node, and
only a checkpoint raised it.

**Fix.** Once the shards are placed and every node has level 4, a node sets `min_format_level` in the cluster record. That gives the record
version 2, which older releases refuse before they register or open a copy. Copies start to write salted files only after they have seen it.

**Test.** `UpgradeScenario.ClusterRecordExcludesOlderReleasesOnceNoneIsLeft`.

**Cost.** One write to etcd per upgrade. Older tools that read the cluster record from etcd refuse it too.

**Without the fix.** With `min_format_level` never recorded, the test finds version 1 of the cluster record after the upgrade.
