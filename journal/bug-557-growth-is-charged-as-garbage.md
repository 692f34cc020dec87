# Bug 557: the sync of a growing collection was revoked in a loop

Found in unreleased code by an independent tester (model), who tried to break the fixes of bugs 461 and 507. Fixed.

**How it showed.** Clients only added fields to a hash of 60 MB, at 1.2 MB/s, under a cap of 16 MiB. The sync needed 21 attempts and was unfinished after 80 s. Version 0.5 took 22 s.

**Cause.** A waiting merge was charged the growth of the index, as an upper bound of the overwrites. The fix of 461 had raised that bound to all newer runs, and kept it across
leases. Its author judged such an overcharge to be safe, because the cap has no exceptions. But one needless revocation ends the deferral, and the merge then replaces the
files of each retry. The retry was also charged twice, once as residual bytes.

**Failed attempt.** Going back to the old bound, the merge's own inputs, still took 11 attempts and 69 s. The room that the cap now keeps for the log probably made that bound too high as well.

**Fix.** Growth counts only as far as a slot's bytes exceed what its members take at their size in its oldest run. A new wait replaces the residual bytes of the earlier one.
The case above takes one attempt and 21 s.

**What remains.** New members that are much larger than the older ones of their slot are overcharged. Much smaller ones hid overwrites, which was [bug 560](bug-560-small-members-hide-leased-garbage.md).

**Test.** `DeferredMergeTest.OverwritesDuringTheDeferralAreChargedUntilTheDeferralEnds`. Its predecessor added new members and required a charge for them. It now requires none for those, and the same
charge as before for overwrites. An independent tester (model) judged it as strict.
