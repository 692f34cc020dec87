# Bug 237: `copy-keys` reported a failure after a repeated RENAME

Found by an independent tester (model), as a lead. The fix of [bug 176](bug-176-copy-keys-fails-in-failover.md) left this case. Fixed.

**How it showed.** The reply to the RENAME that completes a large collection was lost. The tool printed "no such key" and exited with 1, although the key was copied.

**Cause.** It repeated the transaction, whose temporary key no longer existed.

**Fix.** It copies the collection again, in up to three attempts.

**Rejected.** Taking the missing key as success, even with an equal member count, would accept the target's old value after the target has dropped the temporary key.

**Test.** Both cases of `test_large_collection_is_copied_if_the_reply_to_its_rename_is_lost` failed without the fix.

**Cost.** Such a collection is transferred twice.
