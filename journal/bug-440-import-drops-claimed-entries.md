# Bug 440: an import from Redis 6.2 dropped claimed pending entries

**Found by** an independent tester (model), cutover. Fixed.

**How it showed.** After XAUTOCLAIM of entries that a trim had removed, XPENDING returned 10 on Redis
and 4 on pinkv. The finish compares no groups, and succeeded.

**Cause.** Redis 6 keeps such an entry pending, and Redis 7 removes it. Both replicate the same XCLAIM,
and pinkv ran it with the meaning of Redis 7.

**Fix.** The importer reads the version at each connection. Before 7, it adds the option `DELETED`,
which following slots had already for a standby. Redis 6 replicates a claim only for an entry that is
pending afterwards, so the option cannot create one that the source lacks. Adding it for every version
would be wrong, which the test's second case shows.

**Cost.** None. Commands that are still spooled at a failover from 6 to 7 get the meaning of 7.

**Test.** `test_claim_of_trimmed_entries_has_the_meaning_of_the_sources_version`.
