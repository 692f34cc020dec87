# Bug 240: after a restart of a full cluster, deletions freed no space

**Found by.** An independent tester (model), operator tools. Version 0.3.0 has the bug too.

**Symptom.** Three nodes with four copies each, disks of 48 MiB and segments of 1 MiB refused writes. A rolling restart lowered the free space
from 3.2 to 0.2 MiB. Deleting 83% of the keys then freed nothing, and further restarts stopped reads.

**Cause.** A node reserves four segments whatever its copy count, but each copy could take whole segments from them. An opening copy allocates a
log segment before its old ones can be recycled, and then keeps those too. Each copy could also leave a segment of log unflushed.
Once no checkpoint fitted, no compaction ran.

**Fix.** On a node with several copies, `ComputeLogStepBytes` gives each an eighth of its share of the free space, rounded down to a power of two, between
32 KiB and `segment-size`. That replaces the segment size for a new log segment, for the lowest limit on unflushed log, and for the interval of space
measurements. Copies that are still opening count. Released segments of another size are deleted, so an upgrade regains the space of the large ones.
While space is low, such a copy also begins a checkpoint after less log, so that writers do not wait at the lower limit.

**Rejected by reasoning.** Reserving segments for each copy does nothing for a disk that is full already, and would keep gigabytes free for idle copies.
Reusing the old files at the start leaves the later growth of every log from 1 MiB to several full segments.

**Failed attempt.** At first, unfrozen log also triggered the checkpoints of a node's only copy, whose limit is unchanged. One node in
`RemovingLargeFieldsFreesTheirSpace` then still used 14 MB after 30 s. Why is unknown. Such nodes now keep their previous triggers.

**Test.** `DiskReserveScenario.RestartsOfFullNodesWithManyCopiesLeaveSpaceForDeletions`, whose check of the free space failed before. In the tester's script, the
restart leaves at least 4.1 MiB with 2, 4 or 8 shards, also as an upgrade from 0.3.0. Writes resumed in all 7 runs, after at most 7/12 of the keys were deleted.

**Cost.** Near a full disk, a node with several copies writes more checkpoints and smaller log files. Less log is preallocated, so fewer deletions fit if another
process then takes the remaining space. A paused replica loses its log lease after less log, and then needs a full sync. None of this was measured.
