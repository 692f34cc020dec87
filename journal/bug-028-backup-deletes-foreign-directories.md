# Bug 28: a repeated `backup` deleted foreign `shard-*` directories

Found by an independent tester (model), retries. Fixed.

**How it showed.** A `.retained` copy that the operator had moved into the backup directory was gone after the next backup.

**Cause.** Every directory with the prefix `shard-` that the manifest omitted counted as an obsolete part.

**Fix.** It must have exactly a part's name, optionally with `.removed`, and contain only the kinds of file that a part has.

**Rejected.** Deleting only the previous manifest's parts, or only directories with a marker file: the first leaks the parts of interrupted
runs, and the second those of earlier versions.

**Test.** `test_repeated_backup_deletes_only_its_own_parts`.

**Cost.** An obsolete part into which someone has put another file stays.
