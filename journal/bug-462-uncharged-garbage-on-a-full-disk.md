# Bug 462: writes were refused while leases kept uncharged garbage

Found by an independent tester (model), syncs. Fixed.

**How it showed.** Disks were 72% full during a repair. Clients deleted 28% of the keys and added as many. A source became `disk-full`, all writes
were refused for over 15 s, and both leases reported 0 bytes and stayed.

**Cause.** With scarce space, compaction removes all garbage above 4%, but skips leased files. The charge knew only the usual target of 50%. A lease
that pins nothing is never revoked.

**Fix.** With scarce space a leased file is charged the garbage that this rule would remove, and a share of the markers if those would be dropped.
At the usual target the charge now follows whole compactions, which can free much more than the excess that starts them.

Charged bytes count as available, because a revocation frees them. With the new charge that would oscillate: the charge ends the scarcity, which ends the
charge. So the disk pressure ignores charged garbage.

**Rejected, by reasoning.** Revoking every checkpoint lease on a full disk: a full node could then never be a source. A revocation ends the deferral of the
charged files, so the retry is charged nothing for them, even if compaction has no room.

**Cost.** A sync from a nearly full node is revoked when clients delete enough, where it used to stop their writes.
Under overwrites the first version revoked it in a loop, which was [bug 552](bug-552-scarce-disk-revokes-in-a-loop.md).

**Test.** `LeasedGarbageScenario.NearlyFullSourceFreesDeletedValuesForNewOnes`.
