# Bug 94: no handover without inodes

Found by an independent tester (model), storage.

**How it showed.** A primary whose file system had no free inodes refused writes, although both replicas had empty disks.

**Cause.** The handover and the node's mark compared only free bytes.

**Fix.** While the log or a checkpoint gets `ENOSPC`, both count the free space as zero. The mark keeps the role from returning, and `disk_full` names inodes and quotas.

**Test.** `DiskReserveScenario.PrimaryWithoutInodesHandsOver`.

**Cost.** None known.
