# Bug 543: an export returned to a restarted former primary

**Found by** an independent tester (model), clients and connectors. Fixed.

**How it showed.** After a failover of the target from A to B, A restarted as a primary, and B stalled
for 25 s. The export went back to A, and `--finish` succeeded although B lacked 100 keys.

**Cause.** That of [bug 517](bug-517-import-returns-to-former-primary.md). A's snapshot had the
export's state key, so A looked like a target that had lost some writes, and was loaded again. Unlike
the import, the export never checked its URL for two primaries.

**Fix.** The shared rule of bug 517 keeps the export with B. The export and its finish refuse a URL
with two separate primaries. A finish that reaches only A times out, because no export reads its
request there.

**Cost.** Each of the two commands starts up to 2 s later if a server of the URL is silent.

**Test.** `test_export_waits_for_a_stalled_target_instead_of_its_former_primary`.
