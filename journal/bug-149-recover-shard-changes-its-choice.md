# Bug 149: recover shard changes its choice

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** `recover-shard --accept-data-loss` takes an older copy than its dry run named, if that node pauses. `--from-node` prevents it.

**Cause, from the tester's report.** It chooses again, and treats a node that is silent for 750 ms as lost.

**Test.** `tests/known_bugs/cases/recover_shard_changes_its_choice.py`, an expected failure.
