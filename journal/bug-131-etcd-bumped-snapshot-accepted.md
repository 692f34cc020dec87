# Bug 131: etcd bumped snapshot accepted

Found by an independent tester (model), external contracts. Fixed in part.

**How it showed.** An old etcd snapshot with a bumped revision was accepted, and keys became unreachable.

**Cause.** The rollback check compared only the header's revision and the shard records that still existed.

**Fix.** A node keeps the last view that it accepted, and refuses one in which the cluster record or any node, shard, placement or route has
a lower revision, a shard is missing without having been removed, or a reserved epoch has fallen. The last catches a restored record that a
stale node has rewritten.

**A second cause.** With only that check, the case still failed in 5 of 6 runs under load: a resumed replica reserved an epoch in the
restored etcd before its node had listed the records, deposed the primary, and could not activate. While its watch is broken, a node now
reads the newest record that it knows before each write. A node that follows a relay does not notice the break, and keeps that window.

**Test.** `ForeignEtcdScenario.RestoredEtcdIsDetectedByAnyOlderOrMissingRecord`, which failed before the change.

**Cost.** One lookup per record for each new view; not measured.

The second cause has `ForeignEtcdScenario.NoWriteReachesARestoredEtcdBeforeTheNextListing`, and costs one read per write while the watch is broken.

**Still open.** An independent tester (model), damage and recovery, saw the script fail in 4 of 20 runs. An epoch reservation that is in flight lands in the restored etcd and seals the primary, and
the fence then refuses the activation. `etcd_bumped_snapshot_accepted.py` is the expected failure.
