# Bug 560: small new members hide leased garbage from the cap

Found by an independent tester (model), who tried to break the fix of bug 557. Open.

**How it shows.** During the sync of a hash of 160 MB, each HSET overwrites a field of 2,000 bytes and adds one of a single byte. Under a cap of 16 MiB the lease reported about 25 KB, and its node had
314 MiB, against 166 to 271 MiB on the others. That happened in two runs; the copies without leases vary a lot.

**Cause.** `EstimateReplacedBytes` credits each new member with the mean size in its slot's oldest run, so the small fields explain all of the growth.

**Failed attempt.** Charging all growth has no such gap, but revoked the syncs of growing collections in a loop ([bug 557](bug-557-growth-is-charged-as-garbage.md)).

**Untried.** A run's writer knows which entries replace older ones, so it could store their bytes with the run.

**Test.** `small_members_hide_leased_garbage.py` is the expected failure.
