# Bug 232: the conversion of older files needed 16 GiB, and ignored leases

**Found by.** An independent tester (model), file format. A regression of [salted files](salted-files.md).

**Symptom.** On a nearly empty disk of 16 GiB the scrubber converted no file. On a larger one, with a short `scrub-interval` and a small
`lease-cap`, it revoked the backup of an idle cluster four times.

**Cause.** The conversion used `is_disk_space_ample`, which only says that rewrites need not measure the free space. It also used the
repair's rewrite, which never waits for a lease.

**Fix.** The scrubber converts a file if it fits beside twice the node's reserve, and logs it otherwise. It leaves a leased file for its next visit.

**Test.** `UpgradeScenario.FilesAreConvertedOnASmallDisk`.

**Without the fix.** With `is_disk_space_ample` required, the test keeps 3 unsalted files, but it passes if leases are ignored, so
`LeasedFileIsConvertedOnlyAfterItsRelease` was added, which fails.
