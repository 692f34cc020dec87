# Bug 137: recovery after migration

Found by an independent tester (model), stress. Open: no fix is possible within the fault model.

**How it shows.** `recover-shard` from a copy that missed a migration leaves those slots empty.

**Cause.** The import was committed on two disks, like any write, and both were destroyed. The source had deleted the slots after that
commit. No disk holds the keys, so no command can return them.

**Attempts.** The only remedy is a further instance, and none was built, for these reasons. The source could keep the slots until every
placed copy of the target has the import; then one stopped replica blocks freeing the source's disk, migrating the slots again and
`remove-shard`, and a retained or rolled-back survivor still predates the import. Waiting for three copies before the handoff stops
migrations while a node is down. Either turns one tolerated failure into an outage, to cover two lost disks, which the guarantees exclude.

**Closest safe behaviour.** The loss used to be described as the writes after a log address, which hid that it includes keys written long
before. The dry run now names the slots whose migration the survivor has missed, and the runbook prescribes `restore --slots`. If the
source's survivor still has the slots, they are kept (bug 156).

**Test.** `LostHandoffScenario.TargetWithoutItsImportOwnsAnEmptySlot` checks the description.
`tests/known_bugs/cases/recovery_after_migration.py` stays an expected failure.
