# Bug 461: a deleted collection stayed under a lease at 15 times the cap

Found by an independent tester (model), syncs. Fixed.

**How it showed.** A client deleted a hash of 120 MiB that a sync was downloading, under a cap of 8 MiB. After 30 s the source still had
123 MiB and the other copies 4 MiB. The lease reported at most 4 MiB.

**Cause.** A merge waits while its inputs are leased. The lease was charged the smaller of what the merge could free and the growth of the
index meanwhile. That models overwrites, but a deletion grows nothing.

The first version of the test showed that the fault was wider than the report. On the old code, with 13 MB of data and a cap of 1.5 MB:

| Removal | Copy without leases | Source | Charge |
| --- | --- | --- | --- |
| DEL, EXPIRE or SET of a hash | 0 | 13.2 MB | 0.3 to 0.5 MB |
| HDEL or HEXPIRE of 45% of its fields | 7.3 MB | 13.3 MB | Under 0.1 MB |
| Trim of a sorted set, a list or a stream | 4.3 to 4.4 MB | 13.2 to 13.5 MB | 0 |
| DEL or EXPIRE of 45% of the strings | 11.5 to 11.6 MB | 11.5 MB | Revoked in time |

**Fix.** A waiting merge is charged its inputs' dead collections and cancelled members in full, and the growth on top. It also holds its runs,
which keeps a full merge and other rewrites from starting. So the first waiting merge is also charged the garbage of the other runs,
if the policy would have rewritten them. The growth is measured from the merge's first wait. Before, it began again with each lease, and a
sync takes one for each slot group.

**Rejected, by reasoning.** Never deferring a merge: each rewritten file would then count with its live data, and a leaderboard of 40 GB would revoke
every sync. Charging all garbage of the index: a copy without leases keeps up to a fifth, so that would revoke leases that cost nothing.

**Cost.** The first version also charged growth by new members, which became [bug 557](bug-557-growth-is-charged-as-garbage.md). A sync during a
mass deletion is revoked once, and its retry sends less.

**Test.** `LeaseCapScenario.SourceKeepsAtMostTheCap`, whose eight cases with collections fail without the fix.
