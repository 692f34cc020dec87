# Bug 567: a sampling error pruned the backup before a partial mass deletion

Found in unreleased code by an independent tester (model), who tried to break the fix of [bug 420](bug-420-backup-of-garbage-displaces-the-good-one.md). Fixed; two related cases stay open under that bug.

**How it showed.** 60% of 2,000 keys were deleted, and others arrived. In 3 of 20 trials the only backup with the deleted keys was pruned.

**Cause.** A backup counted as restored if the current sample had a simple majority of its comparable digests. The survivors alone were 40%, growth left as few as six digests to compare, and every
backup drew again.

**Fix.** A sample has 256 digests instead of 64. A restore needs three quarters of at least 64 comparable ones, or of the whole earlier sample. If half of the keys survive, which is the worst
case of a shrink by count, one comparison errs with a probability of at most about 4 in 100,000 (calculated).

The larger sample first failed a scenario with all keys in one slot: the scan visited only 64 keys per slot, and the short sample counted as complete. It now goes on until the sample is covered.

**Cost.** 1.5 KiB more per backup. A restore is not recognized, and the generation stays, if the keys have meanwhile quadrupled or a quarter of them has gone.

**Still open.** The sample counts names, so it cannot see the deletion of a few large keys beside many small ones. A second mass deletion of about the same size replaces the first one's backup, even
with other keys. Keeping both would let nightly flushes fill the disk.

**Test.** `LiveDataSampleTest`.
