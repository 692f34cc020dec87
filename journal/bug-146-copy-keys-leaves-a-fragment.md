# Bug 146: an interrupted `copy-keys` left a part of a collection without its TTL

Found by an independent tester (model), clients and commands. Fixed.

**How it showed.** After SIGINT, the key expired on the source. The rerun exited with 0, and the target kept the fragment for ever.

**Cause.** `copy_in_parts` deleted the final key, added the parts to it, and set the deadline last. So an unreadable source also
destroyed the target's intact key, and a source key that expired during the scan was truncated.

**Fix.** The parts go to a temporary key of the same slot, each in one MULTI block with a TTL of 10 minutes. If its member count then equals
the source's, one more block sets the deadline and renames it. The count also detects a temporary key that expired during a pause.

**Rejected.** Setting the deadline after the first part still exposes a fragment. A suffix on the key's name changes the slot of
a name without a hash tag, and braces around it fail for names such as `{}a}`; so the tool searches for a tag with the same slot.

**Test.** `test_incomplete_copy_leaves_the_target_key_unchanged`.

**Cost.** One more round trip per part to a cluster. The target holds both values until the rename, and its user needs MULTI, RENAME and the keys `copy-keys:*`.
