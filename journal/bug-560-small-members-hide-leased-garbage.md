# Bug 560: small new members hide leased garbage from the cap

Found by an independent tester (model), who tried to break the fix of bug 557. Fixed.

**How it shows.** During the sync of a hash of 160 MB, each HSET overwrites a field of 2,000 bytes and adds one of a single byte. Under a cap of 16 MiB the lease reported about 25 KB, and its node had
314 MiB, against 166 to 271 MiB on the others. That happened in two runs; the copies without leases vary a lot.

**Cause.** `EstimateReplacedBytes` credits each new member with the mean size in its slot's oldest run, so the small fields explain all of the growth.

**Failed attempt.** Charging all growth has no such gap, but revoked the syncs of growing collections in a loop ([bug 557](bug-557-growth-is-charged-as-garbage.md)).

**Fix.** An entry's weight already tells an overwrite or a removal from an insertion. The run writer sums the bytes of those for each block group, and the estimate takes that as a
lower bound. An overwritten value is assumed to have the size of the new one, which is what the disk grows by. A removed member gets the mean size in its slot's oldest run.

The first plan stored the sums in the run, as a level-6 format. That is needless: the charge never exceeds the growth since the merge first waited, and this process has written those runs.

The first version added 8 bytes to each group, which broke the bound of four bytes of memory per member for small collections. The sums now use spare bits of the group's offsets.

**Cost.** One pass over the directory of each written block that has more than insertions. In the tester's case the lease now reports up to 12 MB
and is revoked, as for any other overwrites. Its node had 208 and 214 MiB in two runs, against 314 before. One run took 75 s. The other took 502 s, because its writes were slow for as long as
one lease lasted, as under [pacing](../docs/disk-space.md#pacing); the condition was not recorded. The script's verdict was noisy, so the unit test replaces it.

**What remains.** A removal has no size. Removing members far above their slot's mean, while adding as many bytes in more members, is still charged too little.

**Test.** `DeferredMergeTest.SmallNewMembersDoNotHideReplacedOnes`, for overwrites and for removals beside insertions. The charge must be within a tenth of the replaced bytes.
