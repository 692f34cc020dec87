# Bug 289: one block of a small run lost the whole collection

**Found by.** Independent tester (model), as a lead. A developer (model) reproduced it.

**How it showed.** A hash had 20,000 fields in one run, and 60 later changes in a second. 512 bytes of that run were zeroed on all three copies.
Each copy marked 19,996 members as lost, and every HGET failed, although the older run was intact everywhere.

**Cause.** A loss is the key interval of the damaged block, and marking it discarded the entries of all runs there. Fields are ordered by hash, so the only block of a small run spans all of them.

**Fix.** The rewrite keeps each member whose newest readable entry no damaged newer block can override, according to that block's Bloom filter. That is the proof of bug 125's first fix.
It takes nothing from a damaged chunk of an unsalted file. Fillers stand only for the other members, and if there are none, nothing is marked. A lookup by field uses any entry in a lost interval,
and fails if there is none. `salvage` keeps those members too, and reports that some may be missing. Version 0.3 still fails every request in the interval, so this needs no format level.

The same damage now marks 74 members, and 82 of the 20,004 names fail. No reply was wrong.

**Rejected.** One interval between each two kept members: every interval takes memory and a linear search, and the weight of each gap is unknown.

**Test.** `DataLossScenario.LostBlockOfASmallRunKeepsTheOtherMembers`.

**Cost.** One more read of a lost interval at each rewrite of its slot; not timed. A sorted set with lost fields does not use the score cache.

**Limits.** Scans, ranks by field and absent names still fail in the whole interval, because the lost block may have inserted any name. The ordering by score has no filter, so its interval keeps nothing.
The readable entries of the damaged block itself are lost too, since nothing proves them.
