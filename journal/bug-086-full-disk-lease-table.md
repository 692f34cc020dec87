# Bug 86: on a full disk, a restart ends every lease

Found by an independent tester (model), stress.

**How it showed.** Another program filled a sync's source. Its lease table disappeared, and after a restart so did the lease.

**Cause.** Replacing a state file needs a new block. A table must be able to shrink so that files can be deleted, so it was removed instead.

**Fix.** Each lease table and staging table has a preallocated reserve file. On a full disk the content is written there, and three renames swap the two files.
No block is allocated or freed, so another writer cannot take the space. The lease table is padded so that one more checkpoint lease fits.

**Rejected, by reasoning.** Overwriting the table in place: a torn write would lose it. Renaming the reserve over the table: that frees blocks, which the
program that fills the disk can take before the next reserve is written.

**Test.** `FullDiskTableTest`, with a power loss at each step.

**Cost.** Two more small files per copy, and 32 bytes of padding per checkpoint file in each write of the lease table. The format is unchanged: its checksum always covered the padding.
The table is still removed if it outgrows the reserve, or on a file system that needs free space to overwrite or rename.

**Tests that the reserve file disturbed.** Two `DownloadTest` cases now allow its block. Its disk operations also shift the simulator's random numbers, which showed two tests to depend on luck.
`RelayTest` drew how many of its files can be compressed; that number is now fixed, and its limit is unchanged. `ConcurrentSyncTest` allowed each of three seeds 120% of the bytes. Over 24 seeds, 0.3.0
sent 101 to 120% and this version 100 to 121%, both 109% on average, so it now limits the mean of twelve seeds to 114%.
