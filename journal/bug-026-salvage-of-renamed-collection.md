# Bug 26: after a RENAME, salvage recovers nothing

- **Found by:** independent tester (model), operator tools.
- **Symptom:** with damage in the file that held the tombstone of a renamed large collection, `salvage` failed with "a member record's
  old state is not the member's current state", and `recover-shard` repeated that for ever.
- **Cause:** the old name was revived with the collection id of the new one, and the members were written once for each name.
- **Fix:** a put that takes over a collection id counts as the deletion of its previous key. If different copies show the two
  names, the first copy's name gets the members, and the other is reported as a loss.
- **Test:** tests/cluster/test_salvage_rename.py. The case of two copies has no test.
- **Cost:** one map entry for each collection of the slot that is being salvaged.
- **Rejected:** a second collection id for the old name would revive a key that is known to be deleted. Keeping the name that is
  merged first would choose the old one.
