# Bug 45: `copy-keys` and KEYS missed a migrating slot

Found by an independent tester (model), stress, from a note in this journal. Fixed.

**How it showed.** A slot moved to a shard that had already been scanned. The tool exited with 0, and 1,000 keys were missing.
One KEYS listed 96 of the 600 keys of a slot that left and returned while it ran.

**Cause.** The tool compared the boundaries of the slot ranges before and after, but not their owners. The server intersected each
step of a scan with the slots that it owned at that moment.

**Fix.** The tool first requires that the primaries' own views cover every slot once. It then reads each SCAN page between two
CLUSTER NODES of the same server, and stops with exit code 2 if that server's slots differ or one is marked as migrating. The server
counts ownership changes, and starts KEYS, GETKEYSINSLOT, RANDOMKEY or one SCAN page again after one. After 16 attempts it answers
with an error.

**Rejected.**

- Comparing owners before and after the whole copy misses a slot that leaves and returns.
- Comparing COUNTKEYSINSLOT with the copied keys fails on expired keys, which are counted, and has the same race.

**What remains.** A client's own loop over shards or pages can still miss a slot, as on Redis. The server cannot see that loop.

**Test.** `test_copy_fails_if_a_slot_is_away_when_the_scan_passes_it`, `test_keys_lists_all_or_nothing_of_a_slot_that_leaves_and_returns`.

**Cost.** Two CLUSTER NODES per 1,000 copied keys. A KEYS that meets a handoff repeats its work.
