# Bug 208: one stopped replica's log lease uses up the descriptors of both other copies

Found by an independent tester (model), space and damage.

**How it showed.** With a limit of 1,024 descriptors and segments of 256 KiB, one replica was killed during 240 MiB of SETs. New clients were refused from about
770 segments, and at about 1,000 both other copies stopped with "Too many open files". The former primary could not reopen, because it opened every segment again.

**Cause.** Every log segment stayed open. Only data files and clients yielded to their count.

**Fix.** Once open segments take a third of the descriptors that files and clients share, a copy that starts a segment hands all but its newest three to its
`DescriptorCache`, which closes them and reopens them on demand. `FileRegistry::Open` registers segments beyond that count as closed.

**Rejected, by reasoning.** Revoking the lease: it would cost a full sync, and the log of a syncing copy grows without any lease.

**Test.** `DescriptorCacheTest.LogMayHaveMoreSegmentsThanTheProcessHasDescriptors`, which failed before. The tester's script holds with 335 MiB leased (one run).

**Cost.** A segment that has gone to the cache is deleted instead of recycled. Nothing changes below that count.
