# Bug 44: `copy-keys` dropped the field TTLs of a large hash

Found by an independent tester (model), commands. Fixed.

**How it showed.** A Valkey hash of 20,001 fields was copied with exit code 0, and its expiring fields stayed for ever.

**Cause.** The tool relied on RESTORE to refuse field TTLs. A large hash goes through HSCAN and HSET instead, which carry none.

**Fix.** Before it touches the target's key, the tool asks HPEXPIRETIME for every field, and names the key if one has a deadline.
Only the error of a server without that command counts as "no TTLs"; a permission error fails the key.

**Rejected.** Checking each page while copying it saves a pass, but leaves half a hash in place of the target's earlier value.

**Wrong guess.** The first version expected pinkv to answer "unsupported command", so no large hash could leave pinkv. The test's
copy in the other direction caught that.

**Test.** `test_hash_with_a_field_ttl_is_named_and_not_copied`.

**Cost.** A large hash is scanned twice on a source that has field TTLs.
