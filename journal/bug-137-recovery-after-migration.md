# Bug 137: recovery after migration

Found by an independent tester (model), stress. Fixed as an error: the keys stay lost, but no longer read as absent.

**How it shows.** `recover-shard` from a copy that missed a migration leaves those slots empty.

**Cause.** The import was committed on two disks, like any write, and both were destroyed. The source had deleted the slots after that
commit. No disk holds the keys, so no command can return them.

**Attempts.** The only remedy is a further instance, and none was built, for these reasons. The source could keep the slots until every
placed copy of the target has the import; then one stopped replica blocks freeing the source's disk, migrating the slots again and
`remove-shard`, and a retained or rolled-back survivor still predates the import. Waiting for three copies before the handoff stops
migrations while a node is down. Either turns one tolerated failure into an outage, to cover two lost disks, which the guarantees exclude.

**First response.** The dry run named the slots whose migration the survivor had missed, and the runbook prescribed `restore --slots`. The
slots still served, empty: a counter of 41 answered INCR with 1, and `status` had no condition. Calling the bug unfixable had confused
returning the keys with answering correctly. If the source's survivor still has the slots, they are kept (bug 156).

**Fix.** The shard adopts such slots as [lost slots](lost-slots.md), which fail every request until a restore, a flush or `accept-loss`.

**Test.** `LostSlotScenario.*` and `tests/cluster/test_lost_slots.py`. With the previous release the process test gets no condition and INCR returns 1.
The mutation `adopt-slots-as-complete` is the old behaviour.
