# Bug 83: compaction that a lease defers is not charged

Found by an independent tester (model), stress.

**How it showed.** Under a cap of 8 MiB, a sync's source used 43 to 52 MiB more than the other copies and became `disk-full`, while its lease reported 0 bytes.

**Cause.** Compaction skips leased files up to 100% overhead instead of 50%. They stay in the current checkpoint, and only obsolete files were charged.
Range merges wait for leases in the same way.

**Fix.** Compaction records on each leased file the garbage that it would otherwise have removed, and the file's lease is charged for it. For a
waiting merge that is an estimate: the index's growth meanwhile, up to what the merge could free. When a lease is revoked, compaction stops avoiding
the files that held such garbage. Compaction also notices the end of a lease within a second; on an idle shard it used to keep the garbage.

**Rejected, by reasoning.** Charging all garbage above 50% whether or not compaction waits: a source that cannot compact, as on a full disk, could never
be synced from. Charging without ending the deferral: the retry leases the same garbage at once.

**Test.** `SyncLimitsScenario.GarbageInLeasedFilesCountsAgainstTheCap` and `DeferredMergeTest`.

**Cost.** A sync under overwrites needs a larger cap than before, which hid up to half of the live data. Syncing 100 MB at 4 MB/s under 2 MB/s of
uniform overwrites and a cap of 8 MiB took 61 s with three revocations, against 45 s with none in 0.3.0 (one run each, on a busy machine).
The garbage of a revoked lease is no longer charged while compaction removes it.
