# Bug 143: `copy-keys` erased large collections if both URLs named one cluster

Found by an independent tester (model), clients and commands. Fixed.

**How it showed.** With two seeds of one cluster, the tool exited with 0 and a sorted set of 20,001 members was gone.

**Cause.** `copy_in_parts` deleted the target's key before it read the source's.

**Fix.** The parts go to a temporary key (bug 146), so nothing is deleted first. The tool also refuses two URLs that share a primary's
`run_id` and a database number, because exit code 0 would claim a cutover that has not happened.

**Rejected.** Comparing addresses misses two seeds of one cluster. The refusal alone misses a source that is a replica of the target.

**Test.** `test_copy_to_the_source_itself_is_refused`; `test_large_collections_move_between_two_clusters` guards against a false refusal.

**Cost.** One INFO per primary of each side.
