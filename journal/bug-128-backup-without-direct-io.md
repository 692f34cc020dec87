# Bug 128: a backup on a file system without direct I/O could not be restored

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** On SquashFS, `restore` and `--verify-only` failed with "open with O_DIRECT: Invalid argument".

**Cause.** The commands opened their files as a node does.

**Fix.** `ThreadedFileSystem`, which only those commands use, opens buffered files and extends them without `fallocate`. It evicts a file from
the page cache when it opens or syncs it, so that a verification still reads the disk.

**Wrong guess.** That alone did not fix it: reading a state file syncs its directory, and SquashFS has no `fsync`. EINVAL from a read-only
mount now counts as synced. EROFS, which a failed ext4 returns, is still an error.

**Test.** `test_restore_needs_no_direct_io`, on ramfs. Only the tester's SquashFS script covers the directory sync. A backup into ramfs could
not serve as a test of the missing `fallocate`, because ramfs reports no free space.

**Cost.** The commands use the page cache. Their speed was not measured again.
