# Bug 295: a handover between full disks stopped reads

**Found by** a developer (model), who followed a report of a misleading error from DBSIZE.

**Symptom.** Another process took every free byte of all three disks, and one key had a TTL. After 22 calls of DBSIZE, the shard had no primary in 2 of 5 runs, and GET failed too.
If only the replicas were full, DBSIZE got "This copy of shard 0 is not serving", although GET worked.

**Cause.** Each count logs the time. Once the primary's allocated log was used up, its disk counted as slow, and it handed over to a replica that had a few blocks left.
No second voter could log the new epoch record. The error of DBSIZE considered only the local log.

**Fix.** A primary whose log has no space passes over `disk-full` replicas, unless one is requested. It requests the one with the most free space, if that is at least a segment,
so that deletions resume where they can. A refused keyspace command names the full nodes if fewer than two voters have space.

**Tests.** `DiskReserveScenario.PrimaryWithoutLogSpaceHandsOverOnlyToAReplicaWithSpace` and `RefusedKeyCountNamesTheFullReplicas` fail without the fix.
On real processes, GET worked in 6 of 6 runs.

**Cost.** A replica with less than a segment free no longer takes over, although its allocated log might admit some deletions.

**Limits.** While keys can expire, DBSIZE and SCAN still need log space on two voters, as [bug 238](bug-238-keyspace-commands-wait-for-the-disk.md) explains.
A new primary needs that too, so a stop, a crash or a handover to the only replica with space leaves such a shard without one.
