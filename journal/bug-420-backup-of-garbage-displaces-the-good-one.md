# Bug 420: the last backup before a mass deletion was pruned

Found by an independent tester (model), archive. Fixed.

**How it showed.** Clients deleted every key with DEL, and a backup ran before compaction. It had no key but 20 MiB, so it stayed as the last large one, and three
backups later the only one with the keys was gone. FLUSHALL did not show it, because it drops whole sections.

**Cause.** The rule compared the sizes of files, which include dead records.

**Fix.** After each part the command asks its source for the live keys and bytes of those slots, and stores the sums with the backup. A shrink of either counts.
The source samples up to a million entries of its key index, which have a size and a deadline, and subtracts dead collections and removed members from its range
index. The request follows the cut, so a deletion in between makes the backup look small, and the previous one stays. The other order would have kept the empty one.

A backup without that size, from 0.5 or after a failed request, is compared by its files as before, and displaces none.

**Rejected, by reasoning.** The key count alone misses the deletion of a few large values. Counting from the downloaded files needs a shard's whole index in the
command's memory. A size in the checkpoint would be exact for strings, but the range index learns of dead collections only every five seconds.

**Cost.** One request per part. At a URL the size is in the object's body, which 0.5 never reads, so the archive's own backups need no gate. The `pinkv` command of 0.5
cannot read a backup directory that 0.6 has written.

**Regrowth.** At first a backup stayed only until the data had regrown to half of it, as an earlier test requires for the time after a restore. New keys then displaced the
only backup with the deleted ones. Each backup now also has its lowest key digests, which are a uniform sample, and stays until the current one has [enough](bug-567-sampling-error-prunes-backup.md) of those that
it can compare. No flag is stored for that: a generation precedes a shrink if a later one has under half of its data, or if it has outlived its successor. Comparing
the keys of all generations was rejected (reasoned), because a store of sessions would keep an old backup without any deletion.

After a deliberate flush, one generation therefore stays until a later shrink of about its size, or `--keep-generations 0`.

**What remains.** Keys that return under the same names count as restored, whatever their values are. A backup cannot tell those from a restore that later writes have changed.
`rewritten_keys_displace_backup.py` is the expected failure. Untried: a restore could record in the cluster which backup it has restored.

**Test.** `BackupGenerationsScenario`, for directories and URLs.
