# Bug 93: member removal frees nothing

Found by an independent tester (model), storage.

**How it showed.** HDEL of 98% of the fields left 100 MB of files for 2 MB of data.

**Cause.** Only deleted collections and slots counted as dead bytes. Removal entries are small, so no merge by size reached the old runs.

**Fix.** The liveness scan estimates the cancelled bytes of each slot from the runs' member counts. Above a quarter of the live bytes, or 4% near a full disk, all runs are merged.

**Test.** `DiskReserveScenario.RemovingLargeFieldsFreesTheirSpace`.

**Cost.** More full merges for shrinking collections; not measured. The estimate assumes equal member sizes in a slot, and misses removals that insertions in the same slot and run offset, and values that only get shorter.
