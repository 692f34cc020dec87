# Bug 491: a mount that is absent for 20 s makes a standby load everything again

Found by an independent tester (model), outside contracts. Open; no fix has been attempted.

**How it shows.** The standby's mount point is empty for 20 s. It marks 16,195 slots as outdated and
loads them again; until then `promote --force` refuses. A mount that fails with an error does no
harm.

**Suspected cause,** from reading. `LogPrefetcher::RunStep` reports a missing object as data loss
without checking that the archive's root exists.

**Proposed fix.** Reading the root, uncached, before reporting a missing object.

**Tempting, but wrong** (reasoned). Retrying every missing object would make a standby wait for ever
after a real gap.

**Test.** `tests/known_bugs/cases/absent_mount_outdates_standby.py`, an expected failure that may
miss, because it depends on timing or load.
