# Bug 162: `recover-etcd` counted the export of a node that was declared as missing

Found by an independent tester (model), recovery. Fixed.

**How it showed.** The input directory still had an export of a node whose disk was lost later. Two missing voters then needed no
`--accept-data-loss`, and 200 keys were absent.

**Cause.** `--missing-node` only excused an absent export.

**Fix.** The copies of such an export are ignored. Its saved records still count, because they may be the newest.

**Test.** `BalancingTest.RebuiltRecordsNameEveryCopyOnDiskAndTolerateOneMissingVoter`. It had itself passed one node both as exported
and as missing, and now requires a refusal for that.

**Cost.** None.

**Without the fix.** That test still passes, because the fix of bug 249 also refuses its input, so
`RebuildTest.ExportOfAMissingNodeDoesNotCount` was added, whose rebuild then succeeds without `--accept-data-loss`.
