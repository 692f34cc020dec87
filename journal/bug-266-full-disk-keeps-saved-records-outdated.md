# Bug 266: a full disk kept a node's saved records outdated

Found by a developer (model), from a lead. Fixed.

**How it showed.** Another program had filled the disk of the survivor of a `recover-shard`. Then etcd and the second new voter were lost. After `recover-etcd`, both
abandoned copies were truncated instead of retained for a salvage. With free space, both were retained. No write of the recovered shard was lost.

**Cause.** Saving the records replaces a file, which needs a free block. So no export had the `recovery_epoch`.

**Fix.** The file is padded to three times its size. On a full disk the node overwrites the padding with a nested state file. The first third is never overwritten,
so a torn write leaves the records of the last save with free space.

**First attempt.** A separate reserve file worked too, but needed a checksum of the file that it superseded. Its disk operations also changed the trace of every
simulation. `GrowthOfOneShardRevokesTheLeaseOnAnIdleOne` then missed its limit by 0.4%, and `RemovedCopyFinishesItsUpload` its precondition, so both probably depend on their seeds.

**Test.** `SavedMetadataTest.RecordsAreSavedOnAFullDisk` failed before. The run on real processes holds.

**Limits.** The records still lag if they more than double on a full disk, if the disk has been full since 0.3.0 wrote the file, or if the file system needs space to overwrite.

**Cost.** Each save writes three times the bytes. 0.3.0 accepts the padding, but ignores the file as damaged while the reserve is in use.
