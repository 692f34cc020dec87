# Bug 491: a mount that was absent for 20 s made a standby load everything again

Found by an independent tester (model), outside contracts. Fixed.

**How it showed.** The standby's mount point was empty for 20 s. It marked 16,195 slots as outdated
and loaded them again; until then `promote --force` refused. A mount that failed with an error did
no harm.

**Cause.** The store reported the next log object as missing, which `LogPrefetcher::RunStep` takes
for a gap.

**Fix.** That of [bug 536](bug-536-remount-hides-objects.md): an absent mount is a transient error.

**Rejected, by reasoning.** Retrying every missing object would make a standby wait for ever after a
real gap.

**Test.** `tests/known_bugs/cases/absent_mount_outdates_standby.py`, which fails on 0.5.
