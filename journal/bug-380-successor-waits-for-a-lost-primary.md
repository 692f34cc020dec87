# Bug 380: a successor refused to count beside a lost primary

Found by simulator seed 71,002,669. Fixed. No release has it. It lost no data.

**How it showed.** A voter won an election without etcd, and lost its disk before etcd had that epoch.
The former primary had followed it briefly, crashed, and was outdated at its return. It closed its copy,
and its successor synced from the third voter. The shard then waited for `recover-shard`, after one lost
disk.

**Cause.** A successor counts in place of a closed copy only if that log has no pending membership
record. The record of an unpublished epoch was excepted only while its primary had a disk.

**Fix.** A successor also counts once it is complete, and its own durable log contains the end of the
closed one. It then reports what its predecessor would have after catching up. Evidence of a rolled-back
etcd still prevents that, because epochs may then have been reused. This rule is reasoned, and not in the
Spin model.

**Test.** `UnreservedElectionScenario.OutdatedVoterIsSucceededAfterTheLossOfAnUnpublishedPrimary`.
