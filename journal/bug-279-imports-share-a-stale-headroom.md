# Bug 279: imports of several shards each took their node's memory headroom

**Found by** a developer (model), from a lead. It remained after [bug 103](bug-103-import-exceeds-memory.md).

**Symptom.** In the simulator, two migrations whose downloads ended together took a node's indexes to 8.7 MiB, with a limit of 7.2 MiB.
Five restores of several shards on real processes did not show it.

**Cause.** An import's reservation ended once its indexes were loaded, but the headroom is sampled only every 500 ms. Until then the next import saw the same headroom.

**Fix.** The reservation lasts a second longer. Its memory then counts twice for a moment, so an import that does not fit waits for the other reservations to end, and is refused only then.

**Rejected, by reasoning.** Subtracting the reservation from the headroom. It can be a loose upper bound, which would fail a restore that fits.

**Test.** `ConcurrentImportTest.TwoShardsShareTheMemoryHeadroomOfTheirNode`.

**Cost.** Near the memory limit, an import waits for the others to load, plus a second. A control loop that stalls for over 500 ms can still leave the headroom outdated.
