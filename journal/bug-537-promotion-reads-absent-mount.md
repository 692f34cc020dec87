# Bug 537: a promotion reads an absent mount as the end of the archive

Found by an independent tester (model) of the operator's tools. The standby's mount was absent for
10 s after the mark. `promote --force --wait` succeeded with 55 of 162 increments.

A listing of an absent mount is empty, and a shard that the catalog lacked counted as reached. A
planned switch now needs the source's confirmation (bug 427). The other promotion reads the root
object after each catalog, and fails if the catalog lacks a shard that the standby follows.

Cost: one GET per catalog. Test: `PromotionScenario.DoesNotTakeAnAbsentMountForTheEndOfTheArchive`.
