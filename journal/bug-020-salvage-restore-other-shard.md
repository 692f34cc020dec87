# Bug 20: restoring a salvage erased keys of another shard

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** The salvaged copy was older than a migration out of its shard. Step 4 of the runbook exited 0, and deleted or rolled back
all 185 keys of those slots on a healthy shard.

**Cause.** A salvage holds the slots that its copy owned, and `restore` sent each slot to its current owner.

**Fix.** In the cluster that it came from, a salvage goes only to its own shard, whose primary checks its ownership at the append. Other
slots are skipped and listed. That is an error if `--slots` selects them, or if nothing else is restored.

**Rejected.**

- A new manifest field: it would not protect existing salvages. They already have the shard in the part's name, and no source copy.
- Letting `--slots` override the check: a failed restore prints a `--slots` argument for the operator to paste.

**What remains.** Another cluster knows nothing of the old ownership, so it gets all salvaged slots.

**Test.** `test_restore_of_a_salvage_spares_slots_that_left_its_shard`.

**Cost.** Salvaged keys of a slot that has left the shard can be read only through another cluster.
